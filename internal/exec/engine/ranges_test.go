package engine_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

func job(i int) string { return playerName(i) + strings.Repeat("x", 1000) }

// expectElements checks that a reply has the elements from first on, a step apart.
func expectElements(t *testing.T, got resp.Value, element func(int) string, first, step, count int) {
	t.Helper()
	if len(got.Elements) != count {
		t.Fatalf("got %d elements, want %d: %.100s", len(got.Elements), count, got)
	}
	for i, e := range got.Elements {
		if want := element(first + i*step); e.Text() != want {
			t.Fatalf("element %d is %.30q, want %.30q", i, e.Text(), want)
		}
	}
}

func TestRangeOutlastsWhateverHappensToItsSortedSet(t *testing.T) {
	const jobs, due = 9000, 4000
	readers := map[string][2]int{"ZRANGEBYSCORE {q}jobs -inf 1999": {0, 1}, "ZREVRANGEBYSCORE {q}jobs 1999 -inf": {due - 1, -1}}
	for read, order := range readers {
		for name, test := range map[string]struct{ rest, later string }{
			"removed by the block":  {rest: "ZREMRANGEBYSCORE {q}jobs -inf 1999"},
			"removed behind a read": {later: "ZREMRANGEBYSCORE {q}jobs -inf 1999"},
			"popped by another":     {rest: "ZADD {q}jobs 0.5 new", later: "ZPOPMIN {q}jobs 4400"},
			"deleted and crowded":   {rest: "RENAME {q}jobs {q}old", later: "DEL {q}old; ZSCORE {q}other x"},
		} {
			t.Run(read+", "+name, func(t *testing.T) {
				t.Parallel()
				n := newNode(t, engine.Options{Store: records.Options{Memory: 24 << 20}})
				for _, key := range []string{"{q}other", "{q}jobs"} {
					n.fill("ZADD", key, jobs, func(i int) []string { return []string{fmt.Sprint(i / 2), job(i)} })
				}
				reply := n.submitBlock(splitBlock(read + ";" + test.rest)...)
				n.check(n.readPieces(reply, 2))
				if test.later != "" {
					n.do(test.later)
				}
				expectElements(t, n.finish(reply).Elements[0], job, order[0], order[1], due)
			})
		}
	}
}

func TestRangeOfAnUnevenCollectionIsStreamedByItsOwnSize(t *testing.T) {
	const short, long = 100_000, 40
	large := func(i int) string { return playerName(i) + strings.Repeat("x", 200_000) }
	n := newNode(t, engine.Options{})
	n.fill("RPUSH", "{t}list", short, func(i int) []string { return []string{fmt.Sprint(i)} })
	n.fill("ZADD", "{t}board", short, func(i int) []string { return []string{"0", fmt.Sprint(i)} })
	n.fill("RPUSH", "{t}list", long, func(i int) []string { return []string{large(i)} })
	n.fill("ZADD", "{t}board", long, func(i int) []string { return []string{"1", large(i)} })
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes, s.StoredReplyBytes = 2<<20, 1<<20 })
	for _, line := range []string{"LRANGE {t}list -40 -1;", "ZRANGE {t}board -40 -1;", "LRANGE {t}list -40 -1; LTRIM {t}list 0 -41"} {
		reply := n.submitBlock(splitBlock(line)...)
		held := reply.Bytes()
		for reply.More != nil {
			before := len(reply.Body)
			n.check(n.readPieces(reply, 1))
			held = max(held, len(reply.Body)-before)
		}
		if held > 1<<20 {
			t.Errorf("%s held %d bytes at once", line, held)
		}
		expectElements(t, n.finish(reply).Elements[0], large, 0, 1, long)
	}
}

func TestShortRangesOfABlockAreChargedWhatTheyHold(t *testing.T) {
	primary, backup := newNode(t, engine.Options{}), newNode(t, engine.Options{})
	primary.call("RPUSH", "{t}list", strings.Repeat("x", 200_000))
	primary.changeSettings(func(s *clustermap.Settings) { s.CallBytes = 4 << 20 })
	primary.expect(strings.Repeat("LRANGE {t}list 0 0;", 100)+"DEL {t}list", "-OOM one command or block")
	primary.replayOn(backup)
	backup.expect("LLEN {t}list", ":1")
}

func TestScansPageThroughLargeElements(t *testing.T) {
	const count = 60
	large := func(i int) string { return playerName(i) + strings.Repeat("x", 60_000) }
	n := newNode(t, engine.Options{})
	n.fill("HSET", "hash", count, func(i int) []string { return []string{playerName(i), large(i)} })
	n.fill("SADD", "set", count, func(i int) []string { return []string{large(i)} })
	n.fill("ZADD", "board", count, func(i int) []string { return []string{"1", large(i)} })
	for i := range count {
		n.call("SET", large(i), "1")
	}
	for _, scan := range []string{"HSCAN hash", "SSCAN set", "ZSCAN board", "SCAN"} {
		for pageSize, mostBytes := range map[int]int{1: 70_000, 4096: 1<<20 + 70_000} {
			var seen []string
			for cursor := ""; cursor != "0"; {
				page := n.do(fmt.Sprintf("%s 0%s COUNT %d", scan, cursor, pageSize))
				if size := len(page.String()); size > mostBytes {
					t.Fatalf("%s with COUNT %d gave a page of %d bytes", scan, pageSize, size)
				}
				cursor = page.Elements[0].Text()
				for _, item := range page.Elements[1].Elements {
					seen = append(seen, item.Text())
				}
			}
			for i := range count {
				if !slices.Contains(seen, large(i)) {
					t.Fatalf("%s with COUNT %d missed element %d", scan, pageSize, i)
				}
			}
		}
	}
}

func TestSearchFromTheTailOfAnUnevenListCopiesLittleAtOnce(t *testing.T) {
	const long = 330
	n := newNodeOnDisk(t)
	n.fill("RPUSH", "list", 500_000, func(int) []string { return []string{"x"} })
	for i := range long {
		n.call("RPUSH", "list", playerName(i)+strings.Repeat("x", 500_000))
		n.log[len(n.log)-1].Payload = nil
	}
	n.flush()
	if held := n.mostHeld(func() { n.expect("LPOS list x RANK -1", ":499999") }); held > 64<<20 {
		t.Errorf("the search held %d bytes", held)
	}
}

// newNodeOnDisk returns a node with a small cache, whose files do not count as heap.
func newNodeOnDisk(t *testing.T) *node {
	return newNode(t, engine.Options{Store: records.Options{FS: unsyncedFS{vfs.Default}, Dir: t.TempDir(), Memory: 24 << 20}})
}

// mostHeld samples how far the whole process's heap grows during a call, so its test must not be parallel.
func (n *node) mostHeld(run func()) (most int64) {
	before, turns := liveHeap(), 0
	n.betweenSlices = func() {
		if turns++; turns%32 == 0 {
			most = max(most, liveHeap()-before)
		}
	}
	defer func() { n.betweenSlices = nil }()
	run()
	return most
}

func liveHeap() int64 {
	var heap runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&heap)
	return int64(heap.HeapAlloc)
}

func TestPicksOfNamesAreNotChargedForTheirValues(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.fill("HSET", "hash", 30, func(i int) []string { return []string{playerName(i), strings.Repeat("x", 100_000)} })
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = 1 << 20 })
	if names := n.do("HRANDFIELD hash 30"); len(names.Elements) != 30 {
		t.Errorf("got %.100s", names)
	}
}

func TestLongRangesOfABlockAreChargedForTheChangesThatTheyCopy(t *testing.T) {
	n := newNode(t, engine.Options{})
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = 32 << 20 })
	push := "RPUSH list" + strings.Repeat(" "+job(0), 2000) + ";"
	n.expect(push+strings.Repeat("LRANGE list 0 -1;", 50), "-OOM one command or block")
	expectElements(t, n.do(push + "LRANGE list 0 -1").Elements[1], job, 0, 0, 2000)
}
