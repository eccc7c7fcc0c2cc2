package node

import (
	"context"
	"slices"
	"sync/atomic"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// copySlots is how many snapshots a node sends at a time in each lane. Each can
// keep a core busy at both ends, so more would delay clients and finish no sooner.
const copySlots = 2

// A lane is the snapshots that wait for each other. Those to a receiver whose last one failed, or
// whose link is lost, have lanes of their own, since each may hold its slot until a timeout.
type lane struct{ urgent, doubtful bool }

// copyQueue decides when each snapshot is sent. It belongs to the core.
type copyQueue struct {
	active   []*outgoingCopy // in order of arrival, until they have ended
	sending  []*outgoingCopy // hold a slot
	failures copyFailures
}

// outgoingCopy implements replica.Copy.
type outgoingCopy struct {
	partition   clustermap.PartitionID
	epoch       clustermap.Epoch
	to          clustermap.Member
	urgent      atomic.Bool
	sent, total atomic.Int64

	queue  *copyQueue
	cancel context.CancelFunc
	// turn is closed when it is started, with a slot in lane.
	turn    chan struct{}
	started bool
	lane    lane
	// unlinked says that the link to its receiver is lost.
	unlinked bool
}

func (job *outgoingCopy) Cancel() { job.cancel() }

func (job *outgoingCopy) SetUrgent(urgent bool) {
	if job.urgent.Swap(urgent) != urgent {
		job.queue.offerSlot(job)
	}
}

func (q *copyQueue) add(job *outgoingCopy) {
	job.queue, job.turn = q, make(chan struct{})
	q.active = append(q.active, job)
	q.offerSlot(job)
}

// release frees the slot of a snapshot that has been sent, and has yet to be installed.
func (q *copyQueue) release(job *outgoingCopy) {
	if i := slices.Index(q.sending, job); i >= 0 {
		q.sending = slices.Delete(q.sending, i, i+1)
	}
	q.fillSlots()
}

// noteLink moves the snapshots for a receiver to their lanes, those under way too, when its link is lost or back.
func (q *copyQueue) noteLink(to clustermap.Member, up bool) {
	for _, job := range q.active {
		if job.to == to {
			job.unlinked = !up
			job.lane.doubtful = q.laneOf(job).doubtful
		}
	}
	q.fillSlots()
}

func (q *copyQueue) fillSlots() {
	for next := q.next(); next != nil; next = q.next() {
		q.offerSlot(next)
	}
}

func (q *copyQueue) remove(job *outgoingCopy) {
	q.active = slices.DeleteFunc(q.active, func(other *outgoingCopy) bool { return other == job })
	if job.started {
		q.release(job)
	}
}

func (q *copyQueue) offerSlot(job *outgoingCopy) {
	if free, _ := q.slotFor(job); free {
		job.started, job.lane, q.sending = true, q.laneOf(job), append(q.sending, job)
		close(job.turn)
	}
}

// next returns the oldest snapshot that can start. It prefers one whose receiver is
// not being sent another, so that a slow receiver does not keep both slots.
func (q *copyQueue) next() (next *outgoingCopy) {
	for _, job := range q.active {
		switch free, shared := q.slotFor(job); {
		case free && !shared:
			return job
		case free && next == nil:
			next = job
		}
	}
	return next
}

// slotFor reports whether job waits in a lane with a free slot, and whether its receiver has another there.
func (q *copyQueue) slotFor(job *outgoingCopy) (free, shared bool) {
	taken, lane := 0, q.laneOf(job)
	for _, other := range q.sending {
		if other.lane == lane {
			taken, shared = taken+1, shared || other.to == job.to
		}
	}
	return !job.started && taken < copySlots, shared
}

func (q *copyQueue) laneOf(job *outgoingCopy) lane {
	_, failed := q.failures[job.to]
	return lane{urgent: job.urgent.Load(), doubtful: failed || job.unlinked}
}
