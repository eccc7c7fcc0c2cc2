package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

func scoredPlayer(i int) []string { return []string{fmt.Sprint(i), playerName(i)} }

func repeatLine(format string, count int) (line string) {
	for i := range count {
		line += fmt.Sprintf(format+";", i)
	}
	return line
}

// replayOn applies to a backup what it lacks of a primary's log.
func (n *node) replayOn(backup *node) {
	for _, entry := range n.log[len(backup.log):] {
		backup.apply(entry, nil)
	}
}

func TestCallOverALimitChangesNothingOnAnyReplicaAndKeepsTheBoard(t *testing.T) {
	primary, backup := newNode(t, engine.Options{}), newNode(t, engine.Options{})
	primary.fill("ZADD", "{t}board", 3000, scoredPlayer)
	primary.fill("ZADD", "{t}past", 3000, scoredPlayer)
	primary.fill("RPUSH", "{t}list", 1000, func(i int) []string { return []string{playerName(i)} })
	primary.call("SET", "{t}text", strings.Repeat("x", 100_000))
	primary.changeSettings(func(s *clustermap.Settings) { s.CallBytes, s.CallVisits, s.SortedSetBytes = 1<<20, 50_000, 300_000 })
	for line, refusal := range map[string]string{
		repeatLine("SETRANGE {t}%d 100000 x", 20):              "change and build",
		repeatLine("COPY {t}text {t}%d", 20):                   "change and build",
		repeatLine("COPY {t}list {t}%d", 20):                   "change and build",
		repeatLine("ZRANGESTORE {t}copy {t}board %d 1000", 20): "change and build",
		repeatLine("LPOS {t}list absent%d", 100):               "look at",
		"ZREM {t}past " + playerName(7):                        "sorted sets",
	} {
		loads := primary.storeStats().SortedSetLoads + primary.storeStats().BlockingReads
		reply := primary.do("ZINCRBY {t}board 5 " + playerName(1) + "; ZPOPMAX {t}board 100;" + line)
		if reply.Kind != resp.Error || !strings.Contains(reply.Text(), refusal) {
			t.Errorf("%.40s got %.100s", line, reply)
		}
		primary.replayOn(backup)
		for _, n := range []*node{primary, backup} {
			n.expect("ZCARD {t}board; ZSCORE {t}board "+playerName(1)+"; EXISTS {t}0 {t}copy", "*[:3000 ,1 :0]")
		}
		if after := primary.storeStats(); after.SortedSetLoads+after.BlockingReads != loads {
			t.Errorf("%.40s had the board loaded again", line)
		}
	}
}

func TestRefusedCallIsNotRememberedUnderItsID(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = 10_000 })
	n.expect(once("pad", "SETRANGE text 100000 x"), "-OOM")
	n.changeSettings(func(*clustermap.Settings) {})
	n.expect(once("pad", "SETRANGE text 100000 x"), ":100001")
}

func TestExpiryAndDeletionOfLongStringsLeaveTheirBytesOnDisk(t *testing.T) {
	const count, size = 20, 1 << 20
	n := newNode(t, engine.Options{})
	for i := range count {
		n.call("SET", fmt.Sprint("{t}", i), strings.Repeat("x", size))
	}
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = size })
	n.reopen()
	for _, format := range []string{"EXPIRE {t}%d 100", "DEL {t}%d"} {
		n.expect(repeatLine(format, count), "*["+strings.Repeat(":1 ", count-1)+":1]")
		if cached := n.storeStats().RecordBytes; cached > count*size/4 {
			t.Errorf("after %s the cache has %d bytes", format, cached)
		}
	}
}

// Release 0.1 kept a string of any length in one record, which a replica may still have.
func TestStringsOfTheFirstReleaseCountWholeUntilTheyChange(t *testing.T) {
	n := newBlankNode(t, engine.Options{})
	for i := range 4 {
		n.call("SET", fmt.Sprint("{t}", i), strings.Repeat("x", 1<<20))
	}
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = 3 << 20 })
	n.expect(repeatLine("EXPIRE {t}%d 100", 4), "-OOM")
	for i := range 4 {
		n.expect(fmt.Sprintf("EXPIRE {t}%d 100", i), ":1")
	}
	n.expect(repeatLine("EXPIRE {t}%d 200", 4), "*[:1 :1 :1 :1]")
}

func TestDifferenceLooksAtEachMemberAboutOnce(t *testing.T) {
	const players, guilds = 5000, 100
	for _, each := range []int{10, 200} {
		n, keys := newNode(t, engine.Options{}), ""
		n.fill("SADD", "{t}players", players, func(i int) []string { return []string{playerName(i)} })
		for guild := range guilds {
			keys += fmt.Sprint(" {t}", guild)
			n.fill("SADD", fmt.Sprint("{t}", guild), each, func(i int) []string { return []string{playerName(guild*10 + i%10 + i/10*players)} })
		}
		n.changeSettings(func(s *clustermap.Settings) { s.CallVisits = int64(2*players + guilds*each) })
		if reply := n.do("SDIFF {t}players" + keys); len(reply.Elements) != players-guilds*10 {
			t.Errorf("with %d in each guild, SDIFF gave %d members: %.100s", each, len(reply.Elements), reply)
		}
	}
}

func TestOnlyOneCallAtATimeGrowsLarge(t *testing.T) {
	n := newNode(t, engine.Options{})
	cmd, err := parse(strings.Fields("SETRANGE text 30000000 x"))
	n.check(err)
	entry := call.Entry{Position: clustermap.Position{Epoch: 1, Seq: 1}, Payload: cmd.AppendPayload(nil)}
	calls := []*call.Call{call.New(entry.Payload), call.New(entry.Payload), call.New(entry.Payload)}
	n.onCore(func() {
		for id, c := range calls {
			progress := call.Paused
			for slices := 0; slices < 10 && progress == call.Paused; slices++ {
				progress, err = n.engine.Apply(clustermap.PartitionID(id), &entry, c, nil, &call.Slice{Wake: n.wake})
				n.check(err)
			}
			if waits := progress == call.Waiting; waits != (id > 0) {
				t.Errorf("call %d waits: %t", id, waits)
			}
		}
		n.engine.Cancel(1)
		n.engine.Cancel(0)
		n.check(n.applyWhole(2, &entry, calls[2], nil))
		n.check(n.applyWhole(0, &entry, calls[0], nil))
	})
}

func TestChangesInTheMiddleOfAListAreNeverRefusedForItsSize(t *testing.T) {
	const count = 200
	n := newNode(t, engine.Options{})
	for i := range count {
		n.call("RPUSH", "list", strings.Repeat("x", 100_000), "gap", fmt.Sprint(i))
	}
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = 1 << 20 })
	n.expect("LREM list 0 gap", fmt.Sprint(":", count))
	for i := range 70 {
		n.expect(fmt.Sprint("LINSERT list BEFORE 100 new", i), fmt.Sprint(":", 2*count+i+1))
	}
	n.reopen()
	n.expect("LPOS list new0; LPOS list new69; LPOS list 100; LINDEX list -1", `*[:201 :270 :271 "199"]`)
	n.expect("LTRIM list -1 -1; RPUSH list a b; LINSERT list BEFORE b c; LREM list 1 a; LRANGE list 0 -1", `*[+OK :3 :4 :1 *["199" "c" "b"]]`)
}

func TestOneStringOfTheFirstReleaseCanBeUsedWhateverItsLength(t *testing.T) {
	const size, limit = 1 << 20, 1<<20 + 1<<17 // as the longest string is to the least limit
	text := strings.Repeat("x", size)
	for _, line := range []string{
		"GET {t}k", "GETRANGE {t}k 0 3", "STRLEN {t}k", "EXISTS {t}k", "TYPE {t}k", "MGET {t}short {t}k", "EXPIRE {t}k 100", "SET {t}k " + text,
		"GETSET {t}k x", "GETDEL {t}k", "APPEND {t}k x", "SETRANGE {t}k 5 y", "COPY {t}k {t}new", "RENAME {t}k {t}new", "UNLINK {t}k",
		"DEL {t}short {t}k", once("a", "GET {t}k; DEL {t}k"),
	} {
		n := newBlankNode(t, engine.Options{})
		n.call("MSET", "{t}k", text, "{t}short", text[:40_000])
		n.changeSettings(func(s *clustermap.Settings) { s.Level, s.CallBytes = clustermap.Level2, limit })
		n.expect("DEL {t}k", "-OOM") // as such an entry first ran
		n.expect("STRLEN {t}k", fmt.Sprint(":", size))
		n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = limit })
		if reply := n.do(line); reply.Kind == resp.Error {
			t.Errorf("%.30s: %s", line, reply)
		}
	}
}
