package replica

import (
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file confirms reads (R4), for all the partitions of a link at once.
//
// A read waits until a quorum of counted backups echo a round that began after it ran. An echo names
// the last map that changed any of that backup's partitions. If the primary has that map too,
// and still leads, the backup had not been sealed. No newer primary exists until one of every quorum has been.

// confirming is what a peer has echoed, and the reads that wait for more.
type confirming struct {
	echoed uint64
	// echoAhead names a map that has not come here.
	echoAhead echo
	waiting   fifo.Queue[roundWait]
}

type roundWait struct {
	replica *Replica
	round   uint64
	began   time.Duration
}

// NextRound returns the round whose echo confirms a read that has just run.
func (h *Host) NextRound() uint64 {
	return broken.If("R4 an earlier round confirms a read", h.rounds.last, h.rounds.last+1)
}

// WantRound has the next Flush ask a quorum to echo the NextRound. [Service.Confirmed] follows when they have.
func (r *Replica) WantRound() { r.host.rounds.wanted = append(r.host.rounds.wanted, r) }

// askWitnesses asks a quorum of backups of each partition that has new reads.
func (h *Host) askWitnesses() {
	for _, r := range h.rounds.wanted {
		if r.lead == nil || len(r.lead.witnesses) == 0 {
			r.Watch()
		} else {
			r.askQuorum(nil)
		}
	}
	clear(h.rounds.wanted)
	h.rounds.wanted = h.rounds.wanted[:0]
}

// askOtherWitnesses finds another backup for the reads that wait for a peer that is late.
func (h *Host) askOtherWitnesses(late *peer) {
	for _, wait := range late.waiting.Items() {
		if r := wait.replica; r.lead != nil && len(r.lead.witnesses) > r.lead.quorum() && r.service.Pending().Reads {
			r.askQuorum(late)
		}
	}
}

// askQuorum asks the best witnesses, but for one that has been asked already.
func (r *Replica) askQuorum(asked *peer) {
	for _, p := range r.lead.chooseWitnesses() {
		if p != nil && p != asked {
			r.ask(p)
		}
	}
}

// ask wants a new round with p, and has the replica told when p echoes it.
func (r *Replica) ask(p *peer) {
	h := r.host
	p.asking.wanted = true
	p.waiting.Push(roundWait{r, h.rounds.last + 1, h.now})
}

// hasHad goes by the era too, since controllers on old folders give a version to a second map.
func (h *Host) hasHad(stamp clustermap.Stamp) bool {
	return broken.If("R4 an echo counts though its map is of another era", stamp.Version <= h.clusterMap.Version, h.clusterMap.History().Remembers(stamp))
}

func (h *Host) noteEcho(p *peer, e echo) {
	if !h.hasHad(e.changed) && !broken.Rule("R4 an echo counts though its sender knows a later map") {
		p.echoAhead = e
		return
	}
	p.echoed = max(p.echoed, e.heard)
	for p.waiting.Len() > 0 && p.waiting.Front().round <= p.echoed {
		p.waiting.Pop().replica.ConfirmReads()
	}
}

// ConfirmReads tells the Service of the last round that a quorum of counted backups have echoed.
func (r *Replica) ConfirmReads() {
	if r.lead == nil || r.busy {
		return
	}
	echoed := r.lead.echoed()
	if broken.Rule("R4 reads are not confirmed") {
		echoed = ^uint64(0)
	}
	r.service.Confirmed(echoed)
	if r.lead.handover.draining {
		r.Touch()
	}
	r.answerQuestions()
}

// echoed returns the last round that a quorum of counted backups have echoed.
func (l *leader) echoed() uint64 {
	var rounds topValues[uint64]
	for _, p := range l.witnesses {
		rounds.add(p.echoed)
	}
	return rounds.reachedBy(broken.If("R4 one backup of four confirms a read", 1, l.quorum()))
}

// tickConfirmations leaves the reads that have waited long for p to their replicas' own timers.
func (h *Host) tickConfirmations(p *peer) {
	for p.waiting.Len() > 0 && h.now-p.waiting.Front().began >= h.tuning.Tick/2 {
		p.waiting.Pop().replica.Watch()
	}
}

// HastenReads asks every counted backup of a leader for a round, since a read has waited long that ran when the log ended at oldest.
// If this node lacks the map that an echo names, it has an entry committed instead, which confirms the read too.
func (r *Replica) HastenReads(oldest clustermap.Position) {
	for _, p := range r.lead.witnesses {
		r.ask(p)
		if p.echoAhead.heard > p.echoed && oldest == r.End() && r.onClock() {
			r.Propose(nil)
		}
	}
}
