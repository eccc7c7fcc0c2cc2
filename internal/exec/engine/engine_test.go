package engine_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

func TestVersionsRiseAndAreNeverReused(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("VERSION k", ":0")
	n.expect("IFVERSION 0 HSET k f 1", ":1")
	n.expect("IFVERSION 0 HSET k f 2", "-CONFLICT")
	last := n.do("VERSION k").Int
	n.expect(fmt.Sprintf("IFVERSION %d HGET k f", last), `"1"`)
	n.expect("HDEL k absent", ":0")
	n.expect("VERSION k", fmt.Sprint(":", last))
	for _, change := range []string{"HSET k f 2", "EXPIRE k 100", "PERSIST k", "FREEZE k", "THAW k", "DEL k; HSET k f 1"} {
		n.do(change)
		n.expect(fmt.Sprintf("IFVERSION %d DEL k", last), "-CONFLICT")
		version := n.do("VERSION k").Int
		if version <= last {
			t.Fatalf("%s took the version from %d to %d", change, last, version)
		}
		last = version
	}
}

func TestWatchSeesEveryChangeAndNoOther(t *testing.T) {
	const aborted, ran = "_", "*[+OK]"
	for _, story := range []struct {
		before, between string
		wait            int64
		want            string
	}{
		{"SET {t}k 1", "GET {t}k", 0, ran},
		{"SET {t}k 1", "SET {t}k 1", 0, aborted},
		{"SET {t}k 1", "DEL {t}k", 0, aborted},
		{"SET {t}k 1 PX 10", "GET {t}k", 10, aborted},
		{"DEL {t}k", "DEL {t}k", 0, ran},
		{"SET {t}k 1; DEL {t}k", "SET {t}other 1; DEL {t}other", 0, ran},
		{"DEL {t}k", "SET {t}k 1", 0, aborted},
		{"DEL {t}k", "SET {t}k 1; DEL {t}k", 0, aborted},
		{"DEL {t}k", "SADD {t}k a; SREM {t}k a", 0, aborted},
		{"DEL {t}k", "SET {t}k 1; RENAME {t}k {t}other", 0, aborted},
		{"DEL {t}k", "SET {t}k 1 PX 10", 10, aborted},
		{"DEL {t}k", "SET {t}k 1 | FLUSHALL", 0, aborted},
		{"DEL {t}k", "FLUSHALL", 0, ran},
		{"SET {t}other 1", "SET {t}more 1 | FLUSHALL", 0, ran},
		{"DEL {t}k", repeatLine("SET {t}%d 1", 100) + "SET {t}k 1 | FLUSHALL", 0, aborted},
		{"DEL {t}k", "SET {t}k 1; DEL {t}k" + strings.Repeat("; SET {t}other 1; DEL {t}other", 100), 0, aborted},
	} {
		n := newNode(t, engine.Options{})
		n.do(story.before)
		token := n.do("WATCHTOKEN {t}k").Elements[0].Int
		for line := range strings.SplitSeq(story.between, "|") {
			n.do(line)
		}
		n.now += story.wait
		n.reopen()
		if got := n.do(fmt.Sprintf("IFUNCHANGED {t}k %d; SET {t}result 1", token)).String(); got != story.want {
			t.Errorf("%s, WATCH, %.60s: EXEC gave %s, want %s", story.before, story.between, got, story.want)
		}
	}
}

func TestKeySeenToExpireStaysExpiredWhenTheClockFalls(t *testing.T) {
	for read, want := range map[string]string{"GET k": "_", "KEYS *": "*[]", "PING; TTL k": "*[+PONG :-2]"} {
		n := newNode(t, engine.Options{})
		n.expect("SET k v PX 1000", "+OK")
		n.now += 999
		n.expect("PTTL k", ":1")
		n.tickIfDue(false)
		if len(n.log) != 1 {
			t.Fatal("a read of a live key went through the log")
		}
		n.now++
		n.expect(read, want)
		n.now = startTime
		n.expect("GET k", "_")
	}
}

// sizedDisk is a file system in memory with as much free space as the test says.
type sizedDisk struct {
	vfs.FS
	free atomic.Uint64
}

func (d *sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free.Load(), TotalBytes: 100 << 30}, nil
}

// awaitReply repeats a line until its reply starts as wanted.
func (n *node) awaitReply(line, want string) {
	for deadline := time.Now().Add(patience); !strings.HasPrefix(n.do(line).String(), want); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			n.t.Fatalf("%s never gave %s", line, want)
		}
	}
}

func TestFullDiskRefusesOnlyGrowth(t *testing.T) {
	disk := &sizedDisk{FS: vfs.NewMem()}
	disk.free.Store(50 << 30)
	n := newNode(t, engine.Options{Store: records.Options{FS: disk}})
	n.expect(once("known", "RPUSH list a b"), ":2")

	disk.free.Store(1 << 20)
	n.awaitReply("SET probe 1", "-OOM")
	n.expect(once("known", "RPUSH list a b"), ":2")
	n.expect(once("new", "RPUSH list c"), "-OOM")
	n.expect("LPOP list; RPUSH list c", "-OOM")
	n.expect("LPOP list", `"a"`)
	n.expect("LRANGE list 0 -1", `*["b"]`)
	n.expect(once("read", "LRANGE list 0 -1"), "-OOM")
	n.expect(once("length", "LLEN list"), ":1")
	n.expect(once("claim", "EXISTS list; ECHO 18446744073709551615"), `*[:1 "18446744073709551615"]`)
	n.expect(once("echo", "EXISTS list; ECHO 184467440737095516150"), "-OOM")
	n.expect(once("both", "LLEN list; LRANGE list 0 -1"), "-OOM")
	n.expect(once("drain", "LRANGE list 0 -1; LTRIM list 0 0"), `*[*["b"] +OK]`)
	n.expect("DEL list", ":1")

	disk.free.Store(50 << 30)
	n.awaitReply("SET probe 1", "+OK")
	n.expect(once("new", "RPUSH list c"), ":1")
}

func TestFullSortedSetTakesNoNewMember(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("ZADD {t}board 1 a 2 b", ":2")
	n.changeSettings(func(s *clustermap.Settings) { s.SortedSetBytes = 1 })
	for _, growth := range []string{"ZADD {t}board 1 a 3 c", "ZINCRBY {t}board 1 c", "ZINCRTIE {t}board 1 c 0", "ZUNIONSTORE {t}u 1 {t}board"} {
		n.expect(growth, "-OOM")
	}
	n.expect("ZINCRBY {t}board 1 a", ",2")
	n.expect("ZADD {t}board XX CH 5 b 5 c", ":1")
	n.expect("ZREM {t}board a", ":1")
}

func TestLongReadsShowOneInstant(t *testing.T) {
	const count = 5000
	n := newNode(t, engine.Options{})
	n.fill("ZADD", "{t}z", count, func(i int) []string { return []string{fmt.Sprint(i), playerName(i)} })
	n.fill("HSET", "{t}h", count, func(i int) []string { return []string{playerName(i), "v"} })
	n.fill("SADD", "{t}s", count, func(i int) []string { return []string{playerName(i)} })
	n.fill("RPUSH", "{t}l", count, func(i int) []string { return []string{playerName(i)} })
	const reads = "ZREVRANGE {t}z 0 -1 WITHSCORES; ZCARD {t}z; HGETALL {t}h; SMEMBERS {t}s; LRANGE {t}l 1 -2; LLEN {t}l"
	changes := fmt.Sprintf("ZINCRBY {t}z 9999 %[1]s; HSET {t}h %[1]s w; DEL {t}s; LSET {t}l 4000 x", playerName(3))
	// A reply under a request ID is built at once, so it is the reference.
	want := n.do(once("whole", reads))

	slowReader := n.submitBlock(splitBlock(reads)...)
	readThenWrite := n.submitBlock(splitBlock(reads + ";" + changes)...)
	n.do("DEL {t}z {t}h {t}l")
	for _, reply := range []*call.Reply{slowReader, readThenWrite} {
		if reply.More == nil || len(reply.Body) > 100 {
			t.Fatalf("%d bytes of the reply were built at once", len(reply.Body))
		}
		for i, got := range n.finish(reply).Elements[:len(want.Elements)] {
			if got.String() != want.Elements[i].String() {
				t.Errorf("%s changed while it was being read", splitBlock(reads)[i])
			}
		}
	}
}

// nodesByRefusal returns a node with the rules of release 0.1 and one with the newest, by how they refuse too much work.
func nodesByRefusal(t *testing.T) map[string]*node {
	return map[string]*node{"-ERR th": newBlankNode(t, engine.Options{}), "-OOM one command or block": newNode(t, engine.Options{})}
}

func TestOversizedWorkIsRefused(t *testing.T) {
	for refusal, n := range nodesByRefusal(t) {
		n.expect("SETRANGE big 33554431 x", ":33554432")
		n.expect("APPEND big y", "-ERR string exceeds maximum allowed size")
		n.expect("MGET big big big big big", "-ERR the reply would exceed")
		n.expect("LCS big big", refusal)
		n.expect("SADD s a", ":1")
		n.expect("SRANDMEMBER s -9999999999", refusal)
		n.expect("STRLEN big", ":33554432")
	}
}

func TestResultTooLargeToBuildLeavesItsDestination(t *testing.T) {
	for refusal, n := range nodesByRefusal(t) {
		n.fill("RPUSH", "{t}l", 1100, func(int) []string { return []string{"1"} })
		n.expect("SET {t}d kept", "+OK")
		n.expect("SORT {t}l STORE {t}d"+strings.Repeat(" GET #", 1000), refusal)
		n.expect("GET {t}d", `"kept"`)
	}
}

func TestCommandsAboutAWholePartition(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("RANDOMKEY", "_")
	n.expect("MSET {t}a 1 {t}b 2", "+OK")
	seen := make(map[string]bool)
	for range 200 {
		seen[n.do("RANDOMKEY").Text()] = true
	}
	if len(seen) != 2 || !seen["{t}a"] || !seen["{t}b"] {
		t.Errorf("RANDOMKEY gave %v", seen)
	}
	n.expect("DBSIZE", ":2")
	n.expect("SCAN 0 TYPE tree", "-ERR unknown type name")
	n.expect("FLUSHALL NOW", "-ERR syntax error")
	n.await(func(done func()) bool { n.engine.Drop(testPartition, done); return false })
	n.reopen()
	n.expect("KEYS *", "*[]")
}

func TestUnknownPayloadIsNeverApplied(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("SET k v", "+OK")
	fromTheFuture := n.nextEntry([]byte{99, 0, 1})
	if reply := n.submit(fromTheFuture.Payload, true); !resp.IsError(reply.Body) {
		t.Error("the payload was admitted")
	}
	n.onCore(func() {
		if n.applyWhole(testPartition, &fromTheFuture, call.New(fromTheFuture.Payload), nil) == nil || n.engine.Applied(testPartition).Seq != 1 {
			t.Error("the entry was applied")
		}
	})
}

func TestOnlyALoneStarMatchesTheEmptyName(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.call("SADD", "set", "")
	n.expect("SSCAN set 0 MATCH *; SSCAN set 0 MATCH **", `*[*["0" *[""]] *["0" *[]]]`)
}

func TestTimeInABlockIsThatOfItsEntry(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.now += 1250
	for range 2 {
		n.expect(once("t", "INCR k; TIME"), `*[:1 *["1800000001" "250000"]]`)
		n.now += 1000
	}
}
