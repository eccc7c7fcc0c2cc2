package blocksim

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	firstSeed = flag.Uint64("sim.first", 1, "the first seed of the search")
	seedCount = flag.Uint64("sim.seeds", 3000, "how many seeds to search")
	oneSeed   = flag.Uint64("sim.seed", 0, "replay this seed alone, and print its trace")
)

// play runs a script in a new world, and reports what it violates.
func play(t *testing.T, m *machine, seed uint64, counts map[string]int, script func(*world)) {
	w := newWorld(m, seed, counts)
	w.tracing = *oneSeed != 0
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			t.Errorf("seed %d %s", seed, cause)
			return
		default:
			panic(fmt.Sprintf("seed %d: %v", seed, cause))
		}
		for _, transaction := range w.history.transactions {
			transaction.Stop(errTimedOut) // which ends the coroutine of a dead gateway's
		}
	}()
	script(w)
}

func underRandomFaults(w *world) {
	w.faultsEnd, w.roughness = w.upTo(6*time.Second), pick(w, 0.2, 1, 1, 3)
	for range 2 + w.IntN(4) {
		w.startClient(6, w.drawOperation, func(*operation) { w.counts["operations"]++ })
	}
	w.run(settling)
}

// inCrowds has more clients, whose transactions meet in the lines of one or two processes.
func inCrowds(w *world) {
	w.faultsEnd, w.roughness, w.processes = w.upTo(6*time.Second), pick(w, 0.05, 0.2, 1), make([]*process, 1+w.IntN(2))
	habits := [][]string{w.drawHabit(), w.drawHabit()}[:1+w.IntN(2)]
	for range 6 + w.IntN(10) {
		w.startClient(3, func() *operation { return w.drawCrowding(habits...) }, func(*operation) { w.counts["operations"]++ })
	}
	w.run(settling)
}

// amidExpiry has blocks meet keys as they expire, in partitions whose clocks may differ from the start.
func amidExpiry(w *world) { w.runAmidExpiry(w.drawOnTickets) }

func (w *world) runAmidExpiry(draw func() *operation) {
	w.faultsEnd, w.roughness, w.processes = w.upTo(time.Second), pick(w, 0, 0.2, 1), make([]*process, w.IntN(2))
	for _, p := range w.partitions {
		p.skew = pick(w, 0, w.Int64N(6))
	}
	for range 2 + w.IntN(3) {
		w.startClient(6, draw, func(*operation) { w.counts["operations"]++ })
	}
	w.run(settling)
}

func TestExpiry(t *testing.T) { search(t, amidExpiry) }
func TestSeeds(t *testing.T)  { search(t, underRandomFaults) }
func TestCrowds(t *testing.T) { search(t, inCrowds) }

func search(t *testing.T, script func(*world)) {
	if *oneSeed != 0 {
		*firstSeed, *seedCount = *oneSeed, 1
	}
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	var taken atomic.Uint64
	var workers sync.WaitGroup
	counts := make([]map[string]int, min(runtime.GOMAXPROCS(0), 8))
	for i := range counts {
		counts[i] = map[string]int{}
		workers.Go(func() {
			if err := withMachine(func(m *machine) {
				for n := taken.Add(1); n <= *seedCount && !t.Failed(); n = taken.Add(1) {
					play(t, m, *firstSeed+n-1, counts[i], script)
				}
			}); err != nil {
				t.Error(err)
			}
		})
	}
	workers.Wait()
	totals := map[string]int{}
	for _, own := range counts {
		for name, count := range own {
			totals[name] += count
		}
	}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%10d %s", totals[name], name)
	}
}

func TestSeedRepeatsOnAnyMachine(t *testing.T) {
	var counts [2]map[string]int
	for i := range counts {
		counts[i] = map[string]int{}
		must(0, withMachine(func(m *machine) {
			for n := range uint64(64) {
				play(t, m, n^uint64(63*i), counts[i], underRandomFaults)
			}
		}))
	}
	if !maps.Equal(counts[0], counts[1]) {
		t.Errorf("in one order the seeds count %v, and in the other %v", counts[0], counts[1])
	}
}

// No block may be passed by more than a few rounds of the others, and all must end in about the time that they would take in a row.
func TestWorkersOnTheSameKeysNeitherLivelockNorStarve(t *testing.T) {
	const workers, rounds = 200, 4
	for name, blocks := range map[string][][]string{
		"one order":   {{"INCR ben", "INCR max"}},
		"both orders": {{"INCR ben", "INCR max"}, {"INCR max", "INCR ben"}},
		"three slots": {{"ZINCRBY board 1 ana", "INCR ben", "INCR max"}, {"INCR max", "INCR eve", "INCR ben"}, {"GET ben"}},
		"moves":       {{"RPUSH queue 1", "LMOVE queue {max}queue LEFT RIGHT"}, {"LLEN {max}queue", "LMOVE {max}queue queue LEFT RIGHT"}},
	} {
		work := func(w *world) {
			var ends []time.Duration
			var mostPassed int
			for range workers {
				w.startClient(rounds, func() *operation { return w.newOperation(nil, pick(w, blocks...)...) }, func(op *operation) {
					before, _ := slices.BinarySearch(ends, op.began)
					mostPassed, ends = max(mostPassed, len(ends)-before), append(ends, w.now)
				})
			}
			w.run(workers * rounds * 20 * time.Millisecond)
			if t.Logf("%v a block, and at most %d passed one", w.now/(workers*rounds), mostPassed); mostPassed > 2*workers {
				w.fail("no progress", "%d blocks have passed one", mostPassed)
			}
		}
		t.Run(name, func(t *testing.T) {
			must(0, withMachine(func(m *machine) {
				play(t, m, 1, map[string]int{}, work)
				play(t, m, 1, map[string]int{}, func(w *world) {
					w.processes = make([]*process, 4)
					if work(w); w.counts["decisions committed"] > workers*rounds/4 {
						w.fail("no progress", "four processes have taken %d commits", w.counts["decisions committed"])
					}
				})
			}))
		})
	}
}
