package blocksim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

const (
	partitionCount = 4
	// origin is when a world begins, in Unix milliseconds.
	origin = 1_800_000_000_000
	// idRetention is short enough for an outage to outlast it.
	idRetention = 3 * time.Second
	// settling is how long a world has to come to rest after its last fault.
	settling = 3 * time.Second
)

// A world is one seed's cluster and clients.
type world struct {
	*rand.Rand
	machine    *machine
	partitions [partitionCount]*partition
	history    history
	// processes take the transactions. Without any, each has its own.
	processes []*process

	now    time.Duration
	events []event // the next is last
	// Faults begin until faultsEnd, each with a chance in proportion to roughness. The last of them is over at calmAt.
	faultsEnd, calmAt time.Duration
	roughness         float64
	names             int
	busyClients       int
	counts            map[string]int
	tracing           bool
	// pipelines has the blocks that can wait for a turn do so.
	pipelines bool
	// commitTime, if set, is what every commit takes, and messages then take nothing. So the clock counts commits.
	commitTime time.Duration
}

type event struct {
	at  time.Duration
	run func()
}

// A violation is the panic that ends a world.
type violation string

func newWorld(m *machine, seed uint64, counts map[string]int) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), machine: m, counts: counts}
	m.reset()
	w.history = newHistory(w)
	for i := range w.partitions {
		w.partitions[i] = &partition{world: w, id: clustermap.PartitionID(i)}
	}
	return w
}

func (w *world) fail(kind, format string, args ...any) {
	panic(violation(fmt.Sprintf("at %v [%s] %s", w.now, kind, fmt.Sprintf(format, args...))))
}

func (w *world) after(delay time.Duration, run func()) {
	i, _ := slices.BinarySearchFunc(w.events, w.now+delay, func(e event, at time.Duration) int { return cmp.Compare(at, e.at) })
	w.events = slices.Insert(w.events, i, event{w.now + delay, run})
}

func (w *world) upTo(longest time.Duration) time.Duration {
	return time.Duration(w.Int64N(int64(longest)))
}

// anyDuration is as likely to be about a commit as about a sweep, or longer than request IDs last.
func (w *world) anyDuration() time.Duration { return w.upTo(2 * time.Millisecond << w.IntN(13)) }

// strikes reports whether a fault of some usual likelihood happens now.
func (w *world) strikes(fault string, chance float64) bool {
	if w.now >= w.faultsEnd || w.Float64() >= chance*w.roughness {
		return false
	}
	w.counts[fault]++
	return true
}

// lasting notes the length of a fault that begins now.
func (w *world) lasting(length time.Duration) time.Duration {
	w.calmAt = max(w.calmAt, w.now+length)
	return length
}

func (w *world) send(arrive func()) {
	if w.strikes("late messages", 0.02) {
		w.after(w.lasting(w.anyDuration()), arrive)
	} else if w.commitTime > 0 {
		w.after(0, arrive)
	} else {
		w.after(w.upTo(time.Millisecond/2), arrive)
	}
}

func (w *world) partitionOf(slot clustermap.Slot) *partition {
	return w.partitions[slot.Partition(partitionCount)]
}

// newID returns a request ID in the form that a generator gives.
func (w *world) newID() []byte {
	w.names++
	return fmt.Appendf(nil, "%d-~0~%d", origin+w.now.Milliseconds(), w.names)
}

// run plays until the clients have ended and no record is left, and then checks all keys.
func (w *world) run(patience time.Duration) {
	var sweep func()
	sweep = func() {
		busy := w.busyClients > 0 || len(w.events) > 0
		for _, p := range w.partitions {
			busy = p.sweep() || busy
		}
		if w.now > max(w.calmAt, w.faultsEnd)+patience {
			w.fail("no progress", "%d clients still wait, or a lock or a commit record is left", w.busyClients)
		} else if busy {
			w.after(twophase.SweepInterval, sweep)
		}
	}
	for sweep(); len(w.events) > 0; {
		next := w.events[len(w.events)-1]
		w.now, w.events = next.at, w.events[:len(w.events)-1]
		next.run()
	}
	w.history.compareKeys()
}

func pick[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }
