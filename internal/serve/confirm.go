package serve

import (
	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/proto/call"
)

// A read at the primary runs at once, but its reply is held until the protocol has shown that no newer primary existed (R4).

// WorthEarlyRounds reports whether the rest of a batch of requests begins with so many reads that a round could travel
// while they run. See [replica.Host.BeginEarlyRounds].
func WorthEarlyRounds(rest []*call.Request) bool {
	const enough = 16
	reads := 0
	for _, request := range rest[:min(len(rest), 2*enough)] {
		if !request.Write && !request.IsSpeculative() {
			reads++
		}
	}
	return reads >= enough
}

// awaitConfirmation holds a read that has run.
func (r *partition) awaitConfirmation(p pending) {
	p.at, p.round = r.End(), r.host.NextRound()
	if reads := r.inflight.reads.Items(); len(reads) == 0 || reads[len(reads)-1].round != p.round {
		r.WantRound()
	}
	p.Trace.Enter(stages.Confirm)
	r.inflight.reads.Push(p)
}

// Confirmed answers the reads of this epoch that have waited for a round or an earlier one.
func (r *partition) Confirmed(round uint64) {
	for r.inflight.reads.Len() > 0 && r.inflight.reads.Front().at.Epoch == r.Epoch() && r.inflight.reads.Front().round <= round {
		r.inflight.finishRead()
	}
}

// tickReads turns to all the backups once a read has waited long.
func (r *partition) tickReads() {
	h, reads := r.host, &r.inflight.reads
	if r.ConfirmReads(); reads.Len() > 0 && h.now-reads.Front().arrived >= h.tuning.Tick/2 {
		r.HastenReads(reads.Front().at)
	}
}
