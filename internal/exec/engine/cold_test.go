package engine_test

import (
	"fmt"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/testing/storetest"
)

func (n *node) storeStats() (stats values.Stats) {
	n.onCore(func() { stats = n.engine.Store().Stats() })
	return stats
}

func TestColdCollectionsLoadOnlyWhatIsAskedAndNotOnTheCore(t *testing.T) {
	const elements = 20_000
	n := newNode(t, engine.Options{})
	n.fill("RPUSH", "list", elements, func(i int) []string { return []string{fmt.Sprint(i)} })
	n.fill("HSET", "hash", elements, func(i int) []string { return []string{playerName(i), fmt.Sprint(i)} })
	n.reopen()

	n.expect("LINDEX list 12345", `"12345"`)
	n.expect("LRANGE list -9000 -8999", `*["11000" "11001"]`)
	n.expect("LRANGE list 9223372036854775807 -9223372036854775808", `*[]`)
	n.expect("LSET list 15000 19999", "+OK")
	n.expect("RPOP list 3", `*["19999" "19998" "19997"]`)
	n.expect("LPUSH list new", ":19998")
	n.expect("HGET hash "+playerName(777), `"777"`)
	if stats := n.storeStats(); stats.BlockingReads != 0 || stats.Records > 20 {
		t.Errorf("%d reads held up the core, and %d records were loaded", stats.BlockingReads, stats.Records)
	}
}

func TestTrimOfAColdListWaitsForNoRecord(t *testing.T) {
	t.Parallel()
	const elements = 60_000
	for line, left := range map[string]int{
		"LTRIM list 3 39999": 39_997, "LTRIM list 0 -101": elements - 100, "LTRIM list -100 -1": 100, "LTRIM list 30000 30099": 100,
		"LTRIM list 30000 -1": 30_000, "LTRIM list 5 1": 0, "LPUSH list new; LTRIM list 0 59999": elements, "RPUSH list new; LTRIM list -60000 -1": elements,
	} {
		n := newNode(t, engine.Options{})
		n.fill("RPUSH", "list", elements, func(i int) []string { return []string{playerName(i)} })
		n.reopen()
		n.do(line)
		n.expect("LLEN list", fmt.Sprint(":", left))
		if stats := n.storeStats(); stats.BlockingReads != 0 || stats.Records > 20 {
			t.Errorf("%s waited for %d reads, and loaded %d records", line, stats.BlockingReads, stats.Records)
		}
	}
}

func TestLongTrimLetsOtherPartitionsGoOn(t *testing.T) {
	t.Parallel()
	const elements, elementBytes = 40_000, 500
	n := newNode(t, engine.Options{})
	n.fill("RPUSH", "list", elements, func(i int) []string { return []string{fmt.Sprintf("%0*d", elementBytes, i)} })
	n.reopen()
	breaks := 0
	n.slice.Time, n.betweenSlices = time.Hour, func() { breaks++ } // so only a wait for the disk ends a slice
	n.expect(fmt.Sprint("LTRIM list ", elements/2, " -1"), "+OK")
	if least := elements / 2 * elementBytes >> 20; breaks < least {
		t.Errorf("it left the core %d times while it read %d MiB", breaks, least)
	}
}

// Nothing here ends a wait but its load, so however slow that is, a wake-up that is missed fails the test.
func TestReadOfABoardThatTakesTurnsIsWokenByOneLoad(t *testing.T) {
	t.Parallel()
	const boards, members, nameSize, rounds = 4, 10_000, 500, 3
	n := newNode(t, engine.Options{Store: records.Options{Memory: 16 << 20}})
	member := func(i int) string { return fmt.Sprintf("%0*d", nameSize, i) }
	for board := range boards {
		n.fill("ZADD", fmt.Sprint("board", board), members, func(i int) []string { return words(fmt.Sprint(i), member(i)) })
	}
	for i := range boards * rounds {
		before := n.storeStats()
		n.expect(fmt.Sprint("ZRANK board", i%boards, " ", member(i)), fmt.Sprint(":", i))
		after := n.storeStats()
		if loads, waits := after.SortedSetLoads-before.SortedSetLoads, after.BlockingReads-before.BlockingReads; loads != 1 || waits != 0 {
			t.Errorf("read %d took %d loads, and kept its partition for %d", i, loads, waits)
		}
	}
}

func TestAnOldRetryWaitsForTheDiskOffTheCore(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect(once("a", "INCR coins"), ":1")
	n.reopen()
	n.now += 60_000
	n.expect("INCR coins", ":2")
	before := n.engine.Stats().ColdCalls
	n.expect(once("a", "INCR coins"), ":1")
	if n.engine.Stats().ColdCalls == before {
		t.Error("the request ID's record was not loaded ahead")
	}
}

func TestChangingALongColdStringLoadsOnlyTheChunksConcerned(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("SETRANGE log 999999 x", ":1000000")
	n.reopen()
	n.expect("APPEND log yz", ":1000002")
	n.expect("SETRANGE log 409599 ab", ":1000002")
	n.expect("GETRANGE log 409599 409600", `"ab"`)
	n.expect("GETRANGE log -3 -1", `"xyz"`)
	n.expect("EXPIRE log 1000", ":1")
	if stats := n.storeStats(); stats.BlockingReads != 0 || stats.Records > 10 {
		t.Errorf("%d reads held up the core, and %d records were loaded", stats.BlockingReads, stats.Records)
	}
	if value := n.call("GET", "log"); len(value.Bytes) != 1000002 || n.storeStats().BlockingReads != 0 {
		t.Errorf("GET gave %d bytes, and %d reads held up the core", len(value.Bytes), n.storeStats().BlockingReads)
	}
}

func TestAskingAgainAboutAWaitingCallLoadsNothingMore(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.expect("SET cold 1", "+OK")
	c := call.New(n.log[len(n.log)-1].Payload)
	n.reopen()
	n.await(func(done func()) bool {
		for range 100 {
			if n.engine.Prepare(testPartition, c, done) {
				t.Error("a cold key was ready at once")
			}
		}
		return false
	})
	if loads := n.storeStats().Loads; loads != 1 {
		t.Errorf("%d loads, want 1", loads)
	}
}

// After a long failover thousands of old retries are held together. If a round of loads
// let only some of them through, the rest would load again and again until they timed out.
func TestACrowdOfOldRetriesWaitsForTheDiskOnce(t *testing.T) {
	n := newNode(t, engine.Options{})
	var retries []*call.Call
	for i := range 500 {
		n.expect(once(fmt.Sprint(i), "INCR coins"), fmt.Sprintf(":%d", i+1))
		retries = append(retries, call.New(n.log[len(n.log)-1].Payload))
	}
	n.now += 60_000
	n.expect("INCR coins", ":501")

	waiting := 0
	askAboutAll := func(done func()) (allReady bool) {
		for _, c := range retries {
			ready := n.engine.Prepare(testPartition, c, func() {
				if waiting--; waiting == 0 {
					done()
				}
			})
			if !ready {
				waiting++
			}
		}
		return waiting == 0
	}
	if n.await(askAboutAll) {
		t.Fatal("no retry waited for its record")
	}
	if !n.await(askAboutAll) {
		t.Errorf("%d retries waited %d times", len(retries), n.engine.Stats().ColdCalls)
	}
}

func TestEntriesLoadedAheadNeedNotWait(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.fill("HSET", "hash", 2000, func(i int) []string { return []string{playerName(i), "0"} })
	first := len(n.log)
	for i := range 20 {
		n.expect("HINCRBY hash "+playerName(i)+" 1", ":1")
	}
	entries := n.log[first:]
	n.reopen()
	n.onCore(func() {
		for _, entry := range entries {
			n.engine.LoadAhead(call.Upcoming{Partition: testPartition, Payload: entry.Payload, Committed: true})
		}
	})
	storetest.Eventually(t, "the header and every field are cached", func() bool { return n.storeStats().Records > len(entries) })
	before := n.engine.Stats().ColdCalls
	for _, entry := range entries {
		n.prepare(entry.Payload)
	}
	if waited := n.engine.Stats().ColdCalls - before; waited > 0 {
		t.Errorf("%d entries waited for the disk", waited)
	}
}
