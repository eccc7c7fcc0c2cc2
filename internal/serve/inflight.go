package serve

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// inflight has a replica's requests that have started, each queue in order of arrival, and keeps each connection's order
// when one of them fails. They outlive an epoch: a deposed primary learns from the next one's log what
// became of its writes, so their clients see a pause and not UNKNOWN.
type inflight struct {
	replica *partition
	// writes are in the log, and wait to be applied.
	writes  fifo.Queue[pending]
	writers writerIndex
	// reads have their answer, and wait for proof that it was current (R4).
	reads fifo.Queue[pending]
	// offers have their reply too, and wait for its release.
	offers      []*offer
	offerByLock map[*twophase.Lock]*offer
	seen        *seenTable
	// applied is the last entry that had been applied at the latest tick, and appliedAt when that was first so.
	applied   clustermap.Seq
	appliedAt time.Duration
}

// any reports whether any request has started and is unanswered.
func (in *inflight) any() bool {
	return in.writes.Len()+in.reads.Len()+len(in.offers) > 0 || in.runsRequest()
}

func (in *inflight) runsRequest() bool {
	return in.replica.running != nil && in.replica.running.Request != nil
}

func (in *inflight) mayHaveWrite(conn uint64) bool { return in.writers.has(in.writes.Items(), conn) }

// awaits reports whether the first of the writes waits for e.
func (in *inflight) awaits(e *call.Entry) bool {
	return in.writes.Len() > 0 && in.writes.Front().at == e.Position
}

// settleEarlier is told of an entry that has committed. It answers the reads which that confirms, and restarts the
// requests of any earlier epoch.
func (in *inflight) settleEarlier(e *call.Entry) {
	// An entry made after a read ran, and committed, shows that the read was current.
	for in.reads.Len() > 0 && in.reads.Front().at.Epoch == e.Epoch && in.reads.Front().at.Seq < e.Seq {
		in.finishRead()
	}
	if in.writes.Len() > 0 && in.writes.Front().at.Epoch < e.Epoch || in.reads.Len() > 0 && in.reads.Front().at.Epoch < e.Epoch {
		in.restart()
	}
}

// finishRead answers the first read. The requests have left the processor's cache while they waited, so it fetches a later one.
func (in *inflight) finishRead() {
	const ahead = 6
	if reads := in.reads.Items(); len(reads) > ahead {
		reads[ahead].Prefetch()
	}
	in.replica.host.finish(in.reads.Pop().Request, call.Done)
}

// restart holds again the started requests of an epoch that has ended without them. Epochs never fall along a log, so
// once an entry of a later one has committed, theirs never can.
func (in *inflight) restart() {
	started := slices.Concat(in.reads.Items(), in.writes.Items())
	in.reads.Truncate(0)
	in.writes.Truncate(0)
	in.replica.admission.holdAgain(started)
}

// abandon gives up on started requests, when the log will not tell their fate.
func (in *inflight) abandon() {
	r := in.replica
	r.cancelRunning()
	for len(in.offers) > 0 {
		if o := in.offers[0]; r.lead == nil && o.isOwn() && !r.host.isOutOfTime(o) {
			in.makeStray(o)
		} else {
			in.giveUpOffer(o)
		}
	}
	in.expire(r.host.now)
}
