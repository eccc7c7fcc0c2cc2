package engine_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/testing/storetest"
)

const boardMembers = 12_000

// streamedLines each stream a result from the keys of fillSources, or from an earlier result.
var streamedLines = []string{
	"COPY {t}a {t}r", "COPY {t}set {t}r", "COPY {t}hash {t}r", "COPY {t}list {t}r",
	"ZUNIONSTORE {t}r 3 {t}a {t}b {t}set WEIGHTS 2 -0.1 7", "ZINTERSTORE {t}a 2 {t}a {t}b AGGREGATE MAX", "ZDIFFSTORE {t}r 2 {t}a {t}b",
	"SUNIONSTORE {t}r {t}set {t}small", "SINTERSTORE {t}r {t}set {t}set", "SDIFFSTORE {t}set {t}set {t}small {t}small",
	"ZRANGESTORE {t}r {t}a 0 -1", "ZRANGESTORE {t}r {t}a 1000 9000 REV", "ZRANGESTORE {t}r {t}a 10 (90 BYSCORE LIMIT 5 7000",
	"ZREMRANGEBYRANK {t}a 3000 8999", "ZREMRANGEBYSCORE {t}a -inf 50",
	"COPY {t}a {t}r; ZINCRBY {t}r 1 new; ZUNIONSTORE {t}a 2 {t}r {t}b; ZREMRANGEBYRANK {t}a 0 5000",
	"COPY {t}hash {t}r; HDEL {t}r player:000000007; HSET {t}r player:000000008 x",
}

var streamingPacking, inMemoryPacking = values.Packing{StreamedElements: 500}, values.Packing{StreamedElements: 1 << 30}

func (n *node) fillSources() {
	n.fill("ZADD", "{t}a", boardMembers, func(i int) []string { return words(strconv.Itoa(i*7%100), playerName(i)) })
	n.fill("ZADD", "{t}b", boardMembers, func(i int) []string { return words(fmt.Sprint(float64(i)/3), playerName(2*i)) })
	n.fill("SADD", "{t}set", boardMembers, func(i int) []string { return words(playerName(3 * i)) })
	n.fill("SADD", "{t}small", 20, func(i int) []string { return words(playerName(i)) })
	n.fill("HSET", "{t}hash", boardMembers, func(i int) []string { return words(playerName(i), strconv.Itoa(i)) })
	n.fill("RPUSH", "{t}list", boardMembers, func(i int) []string { return words(playerName(i)) })
	n.expect("EXPIRE {t}a 1000", ":1")
}

func (n *node) flush() {
	n.await(func(done func()) bool {
		n.engine.Store().Flush(done)
		return false
	})
}

// strayRecords counts the records of the test's partition that lie above its last generation.
func (n *node) strayRecords() (count int) {
	var state records.State
	n.onCore(func() { state = *n.engine.Store().Partition(testPartition).State() })
	return n.recordsOf(state.Area, state.LastGeneration+1)
}

// recordsOf counts the records in Pebble of some generations from first on.
func (n *node) recordsOf(area records.Area, first records.Generation) (count int) {
	for g := first; g < first+10; g++ {
		for _, keys := range []records.Span{area.Members(g), area.Scores(g)} {
			n.engine.Store().ScanDisk(keys, func(_, _ []byte) bool {
				count++
				return true
			})
		}
	}
	return count
}

// crashedCopy returns a node on what a power cut would leave of another's disk, with its log.
func (n *node) crashedCopy(files *vfs.MemFS, keptPercent int) *node {
	options := n.options
	options.Store.FS = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(1, 2))})
	return newBlankNode(n.t, options)
}

func (n *node) replay(log []call.Entry) {
	var applied clustermap.Seq
	n.onCore(func() { applied = n.engine.Applied(testPartition).Seq })
	for _, entry := range log[applied:] {
		n.apply(entry, nil)
	}
}

// The disk is cut off before the result has been flushed with its header, though its tables are there.
func TestStreamedResultsEqualThoseMadeInMemoryAcrossAPowerCut(t *testing.T) {
	for _, line := range streamedLines {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			files := vfs.NewCrashableMem()
			streaming := newNode(t, engine.Options{Packing: streamingPacking, Store: records.Options{FS: files, FlushInterval: time.Hour}})
			inMemory := newNode(t, engine.Options{Packing: inMemoryPacking})
			streaming.fillSources()
			inMemory.fillSources()
			streaming.reopen() // so that no tree is needed, and the sources are flushed
			streaming.expect(line, inMemory.do(line).String())
			if streaming.storeStats().StreamedResults == 0 || inMemory.storeStats().StreamedResults != 0 {
				t.Fatal("the nodes did not take different paths")
			}
			want := inMemory.digest()
			if streaming.digest() != want {
				t.Fatal("the results differ")
			}

			crashed := streaming.crashedCopy(files, 50)
			if stray := crashed.strayRecords(); stray != 0 {
				t.Errorf("a power cut left %d stray records", stray)
			}
			crashed.replay(streaming.log)
			if crashed.digest() != want {
				t.Error("the result differs after a replay")
			}
		})
	}
}

// gatedFS makes a job wait as it creates its first table.
type gatedFS struct {
	vfs.FS
	reached atomic.Bool
	opened  chan struct{}
	open    func()
	// first, if set, lets the first table through instead.
	first chan struct{}
}

func (g *gatedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(name, "staging") {
		g.reached.Store(true)
		if g.first != nil && g.PathBase(name) == "1.sst" {
			<-g.first
		} else {
			<-g.opened
		}
	}
	return g.FS.Create(name, category)
}

func newGatedNode(t *testing.T) (*node, *gatedFS, *vfs.MemFS) {
	files := vfs.NewCrashableMem()
	gate := &gatedFS{FS: files, opened: make(chan struct{})}
	gate.open = sync.OnceFunc(func() { close(gate.opened) })
	n := newNode(t, engine.Options{Packing: streamingPacking, Store: records.Options{FS: gate, Memory: 64 << 20, FlushInterval: 5 * time.Millisecond}})
	t.Cleanup(gate.open)
	n.fillSources()
	return n, gate, files
}

func payloadOf(n *node, line string) []byte { return n.block(splitBlock(line)...).AppendPayload(nil) }

func TestCopyLetsWritersGoOnAndSurvivesAPowerCut(t *testing.T) {
	n, gate, files := newGatedNode(t)
	before := n.do("ZRANGE {t}a 0 -1 WITHSCORES").String()
	reply := n.submit(payloadOf(n, "COPY {t}a {t}r; PERSIST {t}r"), true)
	if reply.After == nil {
		t.Fatal("the reply does not wait for the copy")
	}
	storetest.Eventually(t, "the copy is under way", gate.reached.Load)
	for i := range 3000 { // enough for several layers
		n.call("ZINCRBY", "{t}a", "1", playerName(i))
	}
	n.expect("ZCARD {t}r", fmt.Sprint(":", boardMembers))
	held := n.snapshotOf(testPartition)
	const other = testPartition + 1
	n.applyTo(other, call.Entry{Position: storetest.Position(1), Time: n.now}, call.New(nil), nil)
	storetest.Eventually(t, "another partition is flushed meanwhile", func() (flushed bool) {
		n.onCore(func() { flushed = n.engine.Flushed(other) == 1 })
		return flushed
	})
	crashed := n.crashedCopy(files, 100)

	gate.open()
	n.await(func(done func()) bool {
		reply.After(done)
		return false
	})
	n.expect("ZRANGE {t}r 0 -1 WITHSCORES", before)
	crashed.replay(n.log)
	if want := n.digest(); crashed.digest() != want || n.digestAndClose(held) != want {
		t.Error("a power cut or a snapshot in the middle of the copy gave other data")
	}
}

func TestCopyHoldsBackNothingThatCameBeforeIt(t *testing.T) {
	n, gate, _ := newGatedNode(t)
	gate.first = make(chan struct{})
	n.submit(payloadOf(n, "COPY {t}hash {t}r"), true)
	storetest.Eventually(t, "the first copy is under way", gate.reached.Load)
	between := n.snapshotOf(testPartition)
	n.submit(payloadOf(n, "COPY {t}hash {t}s"), true)
	var flushed, digested atomic.Bool
	n.onCore(func() { n.engine.Store().Flush(func() { flushed.Store(true) }) })
	close(gate.first)
	go func() {
		n.digestAndClose(between)
		digested.Store(true)
	}()
	storetest.Eventually(t, "a snapshot from before the second copy is read", digested.Load)
	const other = testPartition + 1
	for seq := range clustermap.Seq(2) {
		n.applyTo(other, call.Entry{Position: storetest.Position(uint64(seq) + 1), Time: n.now}, call.New(nil), nil)
		storetest.Eventually(t, "another partition is flushed meanwhile", func() (done bool) {
			n.onCore(func() { done = n.engine.Flushed(other) == seq+1 })
			return done
		})
	}
	if flushed.Load() {
		t.Error("a flush ended without the second copy")
	}
	gate.open()
	storetest.Eventually(t, "the flush ends", flushed.Load)
}

func TestUnfinishedResultIsInvisibleAndCanBeCancelled(t *testing.T) {
	n, gate, _ := newGatedNode(t)
	before := n.digest()
	var state records.State
	entry := n.nextEntry(payloadOf(n, "ZUNIONSTORE {t}a 2 {t}a {t}b"))
	c, slice := n.prepare(entry.Payload), call.Slice{Time: time.Hour, Wake: func() {}}
	storetest.Eventually(t, "the job is under way", func() bool {
		n.onCore(func() {
			state = *n.engine.Store().Partition(testPartition).State()
			_, err := n.engine.Apply(testPartition, &entry, c, nil, &slice)
			n.check(err)
		})
		return gate.reached.Load()
	})
	if n.digest() != before {
		t.Error("a snapshot shows an unfinished entry")
	}
	n.onCore(func() { n.engine.Cancel(testPartition) })
	gate.open()
	n.flush()
	if left := n.recordsOf(state.Area, state.LastGeneration+1); left != 0 || n.digest() != before {
		t.Errorf("the cancelled entry left %d records, or changed the data", left)
	}
	n.expect("ZUNIONSTORE {t}a 2 {t}a {t}b", fmt.Sprint(":", boardMembers*3/2))
}

func TestRollbackTakesBackStreamedResults(t *testing.T) {
	n := newNode(t, engine.Options{Packing: streamingPacking})
	n.fillSources()
	n.call("SET", "{t}long", strings.Repeat("x", 30<<20))
	before := n.do("ZRANGE {t}a 0 -1 WITHSCORES").String()
	tooLong := strings.Repeat("; GET {t}long", 5)
	n.expect(once("id", "COPY {t}set {t}r; SISMEMBER {t}r player:000000003; ZREMRANGEBYRANK {t}a 0 5999; ZADD {t}a 1 x"+tooLong), "-OOM")
	n.expect("ZRANGE {t}a 0 -1 WITHSCORES", before)
	n.fill("SADD", "{t}r", 300, func(i int) []string { return words(strconv.Itoa(i)) })
	n.expect("SISMEMBER {t}r player:000000003", ":0")
	n.digest() // which counts each key's records
}

func TestColdBoardIsCutWithoutBeingLoaded(t *testing.T) {
	const members = 150_000 // more than one sample holds
	n := newNode(t, engine.Options{})
	n.fill("ZADD", "{t}source", members, func(i int) []string { return words(strconv.Itoa(i/1000), playerName(i)) })
	n.expect("COPY {t}source {t}board", ":1")
	n.expect("ZRANGESTORE {t}part {t}board 33333 99999", ":66667")
	n.expect("ZREMRANGEBYRANK {t}board 40000 140000", ":100001")
	if loads := n.storeStats().SortedSetLoads; loads != 0 {
		t.Errorf("%d sorted sets were loaded", loads)
	}
	n.expect("ZRANGE {t}board 39999 40000", fmt.Sprintf("*[%q %q]", playerName(39999), playerName(140001)))
	n.expect("ZRANGE {t}part 0 0", fmt.Sprintf("*[%q]", playerName(33333)))
	n.expect("ZRANGE {t}part -1 -1", fmt.Sprintf("*[%q]", playerName(99999)))
}

func TestReadingAnArchiveNeverEvictsTheLiveBoard(t *testing.T) {
	const members = 330_000 // 22 MB in memory, of which the budget holds one and a half
	var clock atomic.Int64
	n := newNode(t, engine.Options{Store: records.Options{Memory: 64 << 20, Now: func() time.Time { return time.Unix(clock.Load(), 0) }}})
	n.fill("ZADD", "{t}live", members, func(i int) []string { return words(strconv.Itoa(i), playerName(i)) })
	n.expect("ZRANGESTORE {t}top {t}live 0 39999", ":40000")
	n.expect("ZRANGESTORE {t}next {t}live 40000 139999", ":100000")
	n.expect("COPY {t}live {t}archive", ":1")
	loads := n.storeStats().SortedSetLoads
	play := func() {
		for range 1000 {
			n.call("ZINCRBY", "{t}live", "1", playerName(0))
		}
	}
	for line, want := range map[string]string{
		"ZRANK {t}archive player:000000007": "-OOM", "ZREMRANGEBYSCORE {t}archive 0 5": "-OOM", "ZCARD {t}archive": ":330000",
		"ZRANK {t}top player:000000007": ":7", "ZRANK {t}next player:000040007": ":7",
	} {
		play()
		n.expect(line, want)
	}
	// A backup can't refuse.
	play()
	n.apply(n.nextEntry(payloadOf(n, "ZRANGESTORE {t}part {t}archive (99999 199999 BYSCORE")), nil)
	n.expect("ZCARD {t}part", ":100000")
	play()
	n.apply(n.nextEntry(payloadOf(n, "ZRANK {t}archive player:000000007")), nil)
	play()
	if got := n.storeStats().SortedSetLoads - loads; got != 2 {
		t.Errorf("%d sorted sets were loaded, and only two small ones were read", got)
	}
	clock.Add(60) // so that the board is idle
	n.awaitReply("ZRANK {t}archive player:000000007", ":7")
}

func TestPrimaryLogsNothingThatWouldEvictABackupsLiveBoard(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.fill("ZADD", "{t}board", 40_000, func(i int) []string { return words(strconv.Itoa(i), playerName(i)) })
	n.expect("COPY {t}board {t}archive", ":1")
	for line, refused := range map[string]bool{
		"ZREM {t}archive x": true, once("id", "ZRANK {t}archive x"): true,
		"ZADD {t}archive 1 x": false, "DEL {t}archive": false, "ZRANK {t}archive x": false, "SET {t}other 1": false,
	} {
		for room, tight := range map[int64]bool{0: false, 1 << 20: true, 1 << 30: false} {
			prepared, reply := n.prepare(payloadOf(n, line)), &call.Reply{}
			prepared.Backups = &call.Capacity{SortedSet: room}
			var admitted bool
			n.onCore(func() { admitted = n.engine.Admit(testPartition, prepared, n.now, reply) })
			if admitted == (refused && tight) {
				t.Errorf("%s with room for %d bytes got %q", line, room, reply.Body)
			}
		}
	}
}

func TestAnArchiveBorrowsTheRecordsRoomBesideALiveBoard(t *testing.T) {
	const members, underMemberBytes = 450_000, 50
	n := newNode(t, engine.Options{Store: records.Options{Memory: 64 << 20, Now: func() time.Time { return time.Unix(0, 0) }}})
	n.fill("ZADD", "{t}live", members, func(i int) []string { return words(strconv.Itoa(i), playerName(i)) })
	// The two take a little more than the sorted sets' share.
	archived := int(n.engine.Store().MaxSortedSetBytes()-n.storeStats().SortedSetBytes) / underMemberBytes
	n.expect("ZRANGESTORE {t}archive {t}live 0 "+strconv.Itoa(archived-1), ":"+strconv.Itoa(archived))
	play := func() {
		for range 1000 {
			n.call("ZINCRBY", "{t}live", "1", playerName(members-1))
		}
	}
	play()
	n.expect("ZRANK {t}archive player:000000007", ":7")
	stats := n.storeStats()
	if stats.SortedSets != 2 || stats.SortedSetBytes <= n.engine.Store().MaxSortedSetBytes() {
		t.Fatalf("%d sets in memory take %d bytes", stats.SortedSets, stats.SortedSetBytes)
	}
	storetest.Eventually(t, "the idle archive has given the room back", func() bool {
		play()
		return n.storeStats().SortedSets == 1
	})
	if loads := n.storeStats().SortedSetLoads; loads != stats.SortedSetLoads {
		t.Error("the live board was evicted")
	}
}
