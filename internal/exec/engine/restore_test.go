package engine_test

import (
	"math"
	"strconv"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

func (n *node) setRestore(attempt uint64) {
	n.onCore(func() { n.engine.SetRestore(clustermap.Restore{Attempt: attempt}) })
}

// batch returns one that adds members, each with the same score, to a key.
func batch(attempt, number uint64, kind values.Type, score float64, members ...string) []byte {
	var b transfer.Builder
	b.Start(transfer.Place{Attempt: attempt, Number: number})
	b.Key([]byte(kind.String()), kind)
	for _, member := range members {
		b.Element(values.Element{Member: []byte(member), Score: score})
	}
	return b.Payload()
}

// expectBatch submits a batch, which must be accepted if refusal is empty.
func (n *node) expectBatch(payload []byte, refusal string) {
	n.t.Helper()
	if got := resp.ErrorMessage(n.submit(payload, true).Body); (got == "") != (refusal == "") || !strings.Contains(got, refusal) {
		n.t.Errorf("a batch got %q, want %q", got, refusal)
	}
}

func TestBatchesCountOnceAndInOrder(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expectBatch(batch(1, 0, values.TypeList, 0, "early"), "restore is over")
	n.setRestore(1)
	n.expectBatch(batch(1, 0, values.TypeList, 0, "interrupted"), "")

	n.setRestore(2)
	n.expectBatch(batch(1, 1, values.TypeList, 0, "stale"), "taken its place")
	n.expectBatch(batch(2, 0, values.TypeList, 0, "a"), "")
	n.expectBatch(batch(2, 2, values.TypeList, 0, "c"), "lacks an earlier batch")
	n.expectBatch(batch(2, 1, values.TypeList, 0, "b"), "")
	n.reopen()
	n.setRestore(2)
	n.expectBatch(batch(2, 1, values.TypeList, 0, "b"), "")
	n.expectBatch(batch(2, 0, values.TypeList, 0, "a"), "")
	for _, line := range []string{"llen list", "rpush list x", "dbsize", "llen list ; del list"} {
		if reply := n.do(line); !strings.HasPrefix(reply.Text(), "LOADING") {
			t.Errorf("%s got %v during a restore", line, reply)
		}
	}
	n.setRestore(0)
	n.expectBatch(batch(2, 2, values.TypeList, 0, "late"), "restore is over")
	n.expect("lrange list 0 -1", `*["a" "b"]`)
}

func TestABatchWaitsForTheLevelOfItsTypes(t *testing.T) {
	// No type is that new, so one pretends to be. The test is not parallel.
	traits := values.TypeList.Traits()
	defer func(level clustermap.Level) { traits.Level = level }(traits.Level)
	traits.Level = clustermap.NewestLevel
	n := newBlankNode(t, engine.Options{})
	n.changeSettings(func(s *clustermap.Settings) { s.Level-- })
	n.setRestore(1)
	n.expectBatch(batch(1, 0, values.TypeSet, 0, "a"), "")
	n.expectBatch(batch(1, 1, values.TypeList, 0, "a"), "feature level")
	n.changeSettings(func(*clustermap.Settings) {})
	n.expectBatch(batch(1, 1, values.TypeList, 0, "a"), "")
}

func TestBatchesOfSortedSets(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.setRestore(1)
	members := make([]string, 1000)
	for i := range members {
		members[i] = playerName(i)
	}
	n.expectBatch(batch(1, 0, values.TypeSortedSet, 1, members...), "")
	n.reopen()
	n.setRestore(1)
	next := batch(1, 1, values.TypeSortedSet, math.Copysign(0, -1), "zero")
	if n.await(func(done func()) bool { return n.engine.Prepare(testPartition, call.New(next), done) }) {
		t.Error("a batch would have loaded a large set on the core")
	}
	n.expectBatch(next[:len(next)-1], "malformed")
	n.expectBatch(batch(1, 1, values.TypeSortedSet, math.NaN(), "no score"), "malformed")
	n.expectBatch(next, "")
	n.changeSettings(func(s *clustermap.Settings) { s.SortedSetBytes = 1000 })
	n.expectBatch(batch(1, 2, values.TypeSortedSet, 1, "past the limit"), "")
	n.setRestore(0)
	n.expect("zscore zset zero", ",0")
	n.expect("zcard zset", ":1002")
}

// Entries of release 0.1 must replay as they first ran, with the IDs kept.
func TestRestoreForgetsTheIDsOfWritesThatItUndoes(t *testing.T) {
	for want, n := range map[string]*node{":1": newNode(t, engine.Options{}), ":101": newBlankNode(t, engine.Options{})} {
		n.expect("SET gold 100", "+OK")
		n.expect(once("stored", "INCR gold"), ":101")
		n.reopen()
		n.expect("SET silver 100", "+OK")
		n.expect(once("pending", "INCR silver"), ":101")
		n.setRestore(1)
		n.expectBatch(batch(1, 0, values.TypeList, 0, "a"), "")
		n.setRestore(0)
		n.expect(once("pending", "INCR silver"), want)
		n.reopen()
		n.expect(once("stored", "INCR gold"), want)
		n.expect(once("pending", "INCR silver"), want)
	}
}

func TestRestoreBeyondMemoryLooksForFewKeysOnTheDisk(t *testing.T) {
	const batches, keysEach = 40, 1000
	n := newNode(t, engine.Options{Store: records.Options{Memory: 2 << 20}})
	n.setRestore(1)
	for number := range uint64(batches) {
		var b transfer.Builder
		b.Start(transfer.Place{Attempt: 1, Number: number})
		for i := range keysEach {
			b.Key([]byte(playerName(int(number)*keysEach+i)), values.TypeString)
			b.Element(values.Element{Member: make([]byte, 200)})
			b.EndKey(0, false)
		}
		n.expectBatch(b.Payload(), "")
	}
	if reads := n.storeStats().AbsentReads; reads > batches*keysEach/20 {
		t.Errorf("%d of %d keys were looked for", reads, batches*keysEach)
	}
	n.setRestore(0)
	n.expect("dbsize", ":40000")
}

func (n *node) restoreList() {
	n.setRestore(1)
	n.expectBatch(batch(1, 0, values.TypeList, 0, "a"), "")
	n.setRestore(0)
}

func (n *node) listVersion() uint64 {
	version, err := strconv.ParseUint(strings.TrimPrefix(n.do("VERSION list").String(), ":"), 10, 64)
	n.check(err)
	return version
}

// `tallow recover` gets the time first. An entry that has none all the same must still pass every lost version.
func TestForcedRecoveryWithNoTimeReusesNoVersion(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.restoreList()
	before := n.listVersion()
	write := n.nextEntry(n.block([]string{"RPUSH", "list", "b"}).AppendPayload(nil))
	write.Epoch, write.Time = write.Epoch.NextGeneration(), 0
	n.apply(write, nil)
	if forced := n.listVersion(); forced < before+1<<40 {
		t.Errorf("versions rose only from %d to %d", before, forced)
	}
}

// Entries of release 0.1 must replay as they first ran, with a whole generation's leap.
func TestForcedRecoveryLeavesVersionsThatALaterRestorePasses(t *testing.T) {
	restore, version := (*node).restoreList, (*node).listVersion
	for leaps, n := range map[bool]*node{false: newNode(t, engine.Options{}), true: newBlankNode(t, engine.Options{})} {
		restore(n)
		const seconds = 10
		lost := version(n) + seconds*500_000
		n.now += seconds * 1000
		write := n.nextEntry(n.block([]string{"RPUSH", "list", "b"}).AppendPayload(nil))
		write.Epoch = write.Epoch.NextGeneration()
		n.apply(write, nil)
		n.reopen()
		forced := version(n)
		if leapt := forced > lost+1<<47; leapt != leaps {
			t.Errorf("versions went from a lost %d to %d; want a leap: %v", lost, forced, leaps)
		}

		next := newNode(t, engine.Options{})
		next.now = n.now + 1000
		restore(next)
		if forced <= lost || version(next) <= forced {
			t.Errorf("versions went from a lost %d to %d, and after another restore to %d", lost, forced, version(next))
		}
	}
}

func TestRestoredBoardsTreeIsBuiltOnceAtItsEnd(t *testing.T) {
	const batches, perBatch = 50, 1000
	n := newNode(t, engine.Options{})
	for number := range batches {
		if number == batches-5 {
			n.reopen()
		}
		n.setRestore(1)
		var b transfer.Builder
		b.Start(transfer.Place{Attempt: 1, Number: uint64(number)})
		b.Key([]byte("board"), values.TypeSortedSet)
		for i := range perBatch {
			rank := i*batches + number
			b.Element(values.Element{Member: []byte(strconv.Itoa(rank)), Score: float64(rank)})
		}
		wantLoads := 0
		if number == batches-1 {
			b.EndKey(0, false)
			wantLoads = 1
		}
		n.expectBatch(b.Payload(), "")
		n.onCore(func() {
			if loads := int(n.engine.Store().Stats().SortedSetLoads); loads != wantLoads {
				t.Errorf("the tree was built %d times by batch %d", loads, number)
			}
		})
	}
	n.setRestore(0)
	n.expect("zcard board", ":50000")
	for rank := 0; rank < batches*perBatch; rank += 499 {
		n.expect("zrank board "+strconv.Itoa(rank), ":"+strconv.Itoa(rank))
	}
}
