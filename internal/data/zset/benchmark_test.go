package zset

import (
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"testing"
	"time"
)

var boardMembers = flag.Int("members", 5_000_000, "size of the board in benchmarks")

var buildWorkers = flag.Int("workers", 8, "goroutines that build the board")

// boardScores leaves about 500 members on each score of the default board.
const boardScores = 10_000

// playerName returns a 16-byte name with a long common prefix.
func playerName(buffer []byte, n int) []byte {
	buffer = append(buffer[:0], "player:000000000"...)
	for i := len(buffer) - 1; n > 0; i, n = i-1, n/10 {
		buffer[i] = byte('0' + n%10)
	}
	return buffer
}

func buildBoard(b *testing.B, order []uint64, scores int) *SortedSet {
	set, err := Build(len(order), *buildWorkers, func(part, parts int, visit func([]byte, float64) bool) {
		start := func(part int) int {
			return sort.Search(len(order), func(i int) bool { return partOf(uint32(order[i]>>32), parts) >= part })
		}
		name := make([]byte, 0, 256) // a cache line of its own
		for _, player := range order[start(part):start(part+1)] {
			name = playerName(name, int(uint32(player)))
			if !visit(name, float64((player*0x9e3779b97f4a7c15>>8)%uint64(scores))) {
				return
			}
		}
	})
	if err != nil {
		b.Fatal(err)
	}
	return set
}

// playersByHash returns each player's number below the hash of its name, in the disk's order.
func playersByHash() []uint64 {
	order := make([]uint64, *boardMembers)
	var name []byte
	for n := range order {
		name = playerName(name, n)
		order[n] = uint64(HashName(name))<<32 | uint64(n)
	}
	slices.Sort(order)
	return order
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func BenchmarkBuild(b *testing.B) {
	order := playersByHash()
	for _, ties := range []struct {
		name   string
		scores int
	}{{"all-tied", 1}, {"many-tied", boardScores}, {"none-tied", math.MaxInt}} {
		b.Run(ties.name, func(b *testing.B) {
			for b.Loop() {
				buildBoard(b, order, ties.scores)
			}
		})
	}
}

// BenchmarkGrow adds a whole board one member at a time.
func BenchmarkGrow(b *testing.B) {
	for b.Loop() {
		before, set, random := liveHeap(), NewSortedSet(), rand.New(rand.NewPCG(1, 1))
		var name []byte
		var longest time.Duration
		for n := range *boardMembers {
			name = playerName(name, n)
			start := time.Now()
			set.Set(name, float64(random.IntN(boardScores)))
			longest = max(longest, time.Since(start))
		}
		b.ReportMetric(float64(longest.Microseconds()), "longest-µs")
		b.ReportMetric(float64(liveHeap()-before)/float64(set.Len()), "heap-B/member")
		b.ReportMetric(float64(set.Bytes())/float64(set.Len()), "B/member")
	}
}

// BenchmarkChurn starts a board with every score 0, and increments each member four times on average.
func BenchmarkChurn(b *testing.B) {
	for b.Loop() {
		before := liveHeap()
		set, random := buildBoard(b, playersByHash(), 1), rand.New(rand.NewPCG(4, 4))
		var name []byte
		most := 0
		for range 4 * set.Len() {
			name = playerName(name, random.IntN(set.Len()))
			set.Increment(name, float64(1+random.IntN(100)))
			most = max(most, set.Bytes())
		}
		b.ReportMetric(float64(liveHeap()-before)/float64(set.Len()), "heap-B/member")
		b.ReportMetric(float64(most)/float64(set.Len()), "most-B/member")
	}
}

func BenchmarkBoard(b *testing.B) {
	set, random := buildBoard(b, playersByHash(), boardScores), rand.New(rand.NewPCG(3, 3))
	var name []byte
	run := func(operation string, do func()) {
		b.Run(operation, func(b *testing.B) {
			for b.Loop() {
				name = playerName(name, random.IntN(set.Len()))
				do()
			}
			b.ReportMetric(float64(set.Bytes())/float64(set.Len()), "B/member")
		})
	}
	b.Run("collection", func(b *testing.B) {
		for b.Loop() {
			runtime.GC()
		}
	})
	run("score", func() { set.Score(name) })
	run("rank", func() { set.Rank(name) })
	run("increment", func() { set.Increment(name, float64(1+random.IntN(100))) })
	batch, queued := make([]Increment, prefetchBatch), 0
	run("increment-prefetched", func() {
		batch[queued] = Increment{append(batch[queued].Member[:0], name...), float64(1 + random.IntN(100))}
		if queued = (queued + 1) % len(batch); queued == 0 {
			set.Prefetch(batch)
			for _, increment := range batch {
				set.Increment(increment.Member, increment.Amount)
			}
		}
	})
	run("remove-and-add", func() {
		score, _ := set.Remove(name)
		set.Set(name, score)
	})
	run("count", func() { set.CountBelowScore(float64(random.IntN(boardScores)), true) })
	run("page-of-50", func() {
		left := 50
		for range set.Descend(random.IntN(set.Len())) {
			if left--; left == 0 {
				break
			}
		}
	})
	run("whole-view-with-writes", func() { readWhileWriting(b, set, random) })
}

func readWhileWriting(b *testing.B, set *SortedSet, random *rand.Rand) {
	view := set.View(0, set.Len(), true, 64<<20)
	var name []byte
	for done := false; !done; {
		var err error
		if done, err = view.Read(1000, func([]byte, float64) {}); err != nil {
			b.Fatal(err)
		}
		for range 20 {
			name = playerName(name, random.IntN(set.Len()))
			set.Increment(name, 25)
		}
	}
}
