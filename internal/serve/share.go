package serve

import (
	"time"

	"lanternfall.example/tallow/internal/proto/call"
)

// This file shares the core's time among partitions. Time is divided into periods: each Flush is one, and the reads that
// are submitted between two Flushes are another. A partition may go on until it has used as much of a period as is left
// for the others. It then yields, and goes last in the next period.

// A period is a stretch of time that replicas share.
type period struct {
	number uint64
	left   time.Duration
	// leftForLong is for the calls that have run for more than a Slice. They would gain little from
	// more, while every short call waits for them.
	leftForLong time.Duration
	slice       call.Slice // is lent to the Machine
}

// A timeShare is one replica's part of the core's time.
type timeShare struct {
	replica *partition
	usage   usage
	// These say that the replica is in the Host's queues of the same names.
	yielded, starved bool
}

// usage is how long a replica has run calls in one period.
type usage struct {
	period uint64
	time   time.Duration
}

func (h *Host) startPeriod(length time.Duration) {
	h.period.number++
	h.period.left, h.period.leftForLong = length, h.tuning.Slice
}

// used returns how much of the present period the replica has had.
func (t *timeShare) used() time.Duration {
	if t.usage.period != t.replica.host.period.number {
		return 0
	}
	return t.usage.time
}

// hasTime reports whether the replica may run a call in the present period.
func (t *timeShare) hasTime() bool { return t.used() < t.replica.host.period.left }

// slice returns the one for the replica's next call. Follow its use with spend.
func (t *timeShare) slice() *call.Slice {
	r, h := t.replica, t.replica.host
	h.period.slice = call.Slice{Time: h.tuning.Slice, Wake: r.resume}
	return &h.period.slice
}

// spend charges the replica and the period for the last slice, and returns how long that ran.
func (t *timeShare) spend() time.Duration {
	period := &t.replica.host.period
	t.usage = usage{period.number, t.used() + period.slice.Used}
	period.left -= period.slice.Used
	return period.slice.Used
}

// yield leaves the rest to the next Flush, in which replicas that have had no time go first.
func (t *timeShare) yield() {
	r := t.replica
	switch {
	case t.starved:
	case t.used() == 0 && r.host.period.left <= 0:
		t.starved = true
		r.host.starved.Push(r.Replica)
	case t.used() == 0:
		r.Touch()
	case !t.yielded:
		t.yielded = true
		r.host.yielded.Push(r)
	}
}

// stepStarved gives turns for as long as the period lasts. The rest are not looked at, since on a saturated core they may be thousands.
func (h *Host) stepStarved() {
	for previewed := 0; h.starved.Len() > 0 && h.period.left > 0; previewed-- {
		if previewed == 0 {
			previewed = h.previewSteps(h.starved.Items())
		}
		r := partitionOf(h.starved.Pop())
		r.share.starved = false
		r.step()
	}
}

func (h *Host) requeueYielded() {
	for h.yielded.Len() > 0 {
		r := h.yielded.Pop()
		r.share.yielded = false
		r.Touch()
	}
}
