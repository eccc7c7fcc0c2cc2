package serve

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/repl/replica"
)

// This file lets a backup's socket threads run its reads speculatively. A thread first asks to be told
// when a read index has been reached, and the core then checks each speculation against B1 and B3.

// awaitIndex takes a request that [call.Request.AsksIndex]. It is not held
// like a client's, which would keep those that it covers out of sight through a failover.
func (r *partition) awaitIndex(p pending) {
	r.indexWaits.Push(p)
	r.Touch()
	r.Watch()
}

// tickIndexWaits has a lost question asked again, and reports whether any request still waits.
func (r *partition) tickIndexWaits() bool {
	if r.indexWaits.Len() == 0 {
		return false
	}
	r.Touch()
	return true
}

func (r *partition) endIndexWaits() {
	for r.indexWaits.Len() > 0 {
		p, standing := r.indexWaits.Front(), replica.IndexOutOfReach
		if r.answersAsBackup(p) && !r.host.hasWaitedLong(p) {
			standing = r.SeekIndex(p.ticket)
		}
		switch standing {
		case replica.IndexAhead:
			r.SeekIndex(r.indexWaits.Items()[r.indexWaits.Len()-1].ticket) // the next question need not wait for this index
			return
		case replica.IndexReached:
			p.Index = call.ReadIndex{Ticket: p.ticket, Epoch: r.Epoch()}
			p.Index.Seq, p.Index.Now = r.ReadIndex()
			r.host.finish(r.indexWaits.Pop().Request, call.Done)
		case replica.IndexOutOfReach:
			r.host.finish(r.indexWaits.Pop().Request, call.Unavailable)
		}
	}
}

// isCurrentAtBackup is isCurrent for a speculation that was made after a read index.
func (r *partition) isCurrentAtBackup(p *pending, speculation call.Speculation) bool {
	sameEpoch := p.Index.Epoch == r.Epoch() && speculation.At.Epoch == r.Epoch()
	wasPrimarysState := p.Index.Seq <= speculation.At.Seq && speculation.At.Seq <= r.Shown()
	followsFormerPrimarys := p.Behind && r.inflight.writes.Len()+r.inflight.reads.Len() > 0
	return sameEpoch && wasPrimarysState && !followsFormerPrimarys && r.IsReadableBackup()
}
