package replica

import "lanternfall.example/tallow/internal/proto/call"

// This file lets a backup's socket threads draft its reads. A thread first asks to be told
// when a read index has been reached, and the core then checks each draft against B1 and B3.

// awaitIndex takes a request that [call.Request.AsksIndex]. It is not held
// like a client's, which would keep those that it covers out of sight through a failover.
func (r *replica) awaitIndex(p pending) {
	r.indexWaits.push(p)
	r.touch()
	r.watch()
}

// tickIndexWaits has a lost question asked again, and reports whether any request still waits.
func (r *replica) tickIndexWaits() bool {
	if r.indexWaits.len() == 0 {
		return false
	}
	r.touch()
	return true
}

func (r *replica) endIndexWaits() {
	for r.indexWaits.len() > 0 {
		p, standing := r.indexWaits.front(), outOfReach
		if r.answersAsBackup(p) {
			standing = r.seekIndex(p.ticket)
		}
		switch reached := r.follow.reads.reached; standing {
		case indexAhead:
			r.seekIndex(r.indexWaits.items()[r.indexWaits.len()-1].ticket) // the next question need not wait for this index
			return
		case indexReached:
			p.Index = call.ReadIndex{Ticket: p.ticket, Epoch: r.config.Epoch, Seq: reached.seq, Now: reached.now}
			r.host.finish(r.indexWaits.pop().Request, call.Done)
		case outOfReach:
			r.host.finish(r.indexWaits.pop().Request, call.Unavailable)
		}
	}
}

// isCurrentAtBackup is isCurrent for a draft that was made after a read index.
func (r *replica) isCurrentAtBackup(p *pending, draft call.Draft) bool {
	sameEpoch := p.Index.Epoch == r.config.Epoch && draft.At.Epoch == r.config.Epoch
	wasPrimarysState := p.Index.Seq <= draft.At.Seq && draft.At.Seq <= r.follow.reads.shown
	followsFormerPrimarys := p.Behind && r.inflight.writes.len()+r.inflight.reads.len() > 0
	return sameEpoch && wasPrimarysState && !followsFormerPrimarys && r.isReadableBackup()
}
