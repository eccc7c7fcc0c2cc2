package conn

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// If a streamed reply breaks off, a plain connection ends, and all later replies are lost. So a call that takes
// data waits at its own gate for the earlier calls, in any partition, whose replies may be streamed. Calls to
// other partitions go on meanwhile.

// mostChained bounds the ranges that are waited for although they wait at a gate themselves, until the connection has
// answered all. Each may cost a commit, so a deep pipeline would outlast its client's timeout and lose all its replies.
// gather.go makes the others safe.
const mostChained = 256

// fragileReads are a connection's calls whose replies may yet break off, and those that wait for them. Both lists are in order.
type fragileReads struct {
	numbers []uint64
	takers  []taker
	chained int
}

type taker struct {
	number    uint64
	partition clustermap.PartitionID
}

func (f *fragileReads) anyBefore(number uint64) bool {
	return len(f.numbers) > 0 && f.numbers[0] < number
}

// noteFragile says that the reply of the command being dispatched may be streamed.
func (op *Call) noteFragile(write bool) {
	switch o := &op.conn.order; {
	case o.tagged:
	case o.fragile.chained < mostChained || write: // a write's reply can't be refused instead
		op.fragile, o.fragile.numbers = true, append(o.fragile.numbers, op.Number)
	default:
		op.unawaited = true
	}
}

func (op *Call) awaitsFragile() bool { return op.Takes && op.conn.order.fragile.anyBefore(op.Number) }

// noteWait is told of each call that has to wait at its gate.
func (op *Call) noteWait() {
	f := &op.conn.order.fragile
	if op.fragile {
		f.chained++
	}
	if op.awaitsFragile() {
		f.takers = append(f.takers, taker{op.Number, op.Partition})
	}
}

// holdsOtherPartitions reports whether a call to another partition waits for this one.
func (op *Call) holdsOtherPartitions() bool {
	return op.fragile && slices.ContainsFunc(op.conn.order.fragile.takers, func(t taker) bool {
		return t.number > op.Number && t.partition != op.Partition
	})
}

// endFragile lets go the calls that waited for a reply which is now whole, refused or broken off.
func (op *Call) endFragile() {
	if !op.fragile {
		return
	}
	op.fragile = false
	o := &op.conn.order
	f := &o.fragile
	if at, _ := slices.BinarySearch(f.numbers, op.Number); at == 0 {
		f.numbers = f.numbers[1:]
	} else {
		f.numbers = slices.Delete(f.numbers, at, at+1)
	}
	for len(f.takers) > 0 && !f.anyBefore(f.takers[0].number) {
		partition := f.takers[0].partition
		f.takers = f.takers[1:]
		op.openGate(partition, o.barrier)
	}
	if len(f.numbers) == 0 {
		f.numbers, f.takers = nil, nil
	}
}
