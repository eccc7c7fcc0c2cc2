package replica

import (
	"cmp"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file proves that a primary's reads were current (R4), for all the partitions of a link at once.
//
// A read waits until a quorum of counted backups have echoed a round that began after it arrived. An echo names the last map
// that changed any of that backup's partitions. If the primary has that map too, and still leads, then the backup had
// not been sealed when it echoed. No newer primary can exist until one backup of every quorum has been.

// confirming is what a peer has echoed, and the reads that wait for more.
type confirming struct {
	echoed uint64
	// echoAhead is an echo that names a map which this node lacks. It counts once that map has come.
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
	return cmp.Or(h.rounds.early, broken.If("R4 an earlier round confirms a read", h.rounds.last, h.rounds.last+1))
}

// BeginEarlyRounds sends at once the rounds that reads want so far, and the echoes that are due, so that they travel while
// more reads run. Until EndEarlyRounds, those reads share these rounds. So they must all have arrived by now, and no event,
// step or Flush may come between: each then sees just what it would have seen before the rounds began.
func (h *Host) BeginEarlyRounds() {
	h.rounds.early = h.NextRound()
	h.askVoters()
	for _, p := range h.peers {
		if p.answering.mustSync { // its entries have yet to be logged
			continue
		}
		p.asking.urgent = p.asking.urgent || p.asking.wanted
		h.stepRounds(p)
		h.flushIfDue(p)
	}
}

// EndEarlyRounds has later reads wait for later rounds again.
func (h *Host) EndEarlyRounds() {
	h.rounds.early = broken.If("R4 an early round confirms reads that arrive later", h.rounds.early, 0)
}

// WantRound has the next Flush ask a quorum to echo the NextRound. [Service.Confirmed] follows when they have.
func (r *Replica) WantRound() {
	h := r.host
	h.rounds.wanted = append(h.rounds.wanted, roundWait{r, h.NextRound(), h.now})
}

// askVoters asks a quorum of backups of each partition that has new reads.
func (h *Host) askVoters() {
	for _, wait := range h.rounds.wanted {
		if r := wait.replica; r.lead == nil || len(r.lead.voters) == 0 {
			r.Watch()
		} else {
			r.askQuorum(wait.round, nil)
		}
	}
	clear(h.rounds.wanted)
	h.rounds.wanted = h.rounds.wanted[:0]
}

// askOtherVoters finds another backup for the reads that wait for a peer that is late.
func (h *Host) askOtherVoters(late *peer) {
	for _, wait := range late.waiting.Items() {
		if r := wait.replica; r.lead != nil && len(r.lead.voters) > r.lead.quorum() && r.service.Pending().Reads {
			r.askQuorum(h.rounds.last+1, late)
		}
	}
}

// askQuorum asks the best voters, but for one that has been asked already.
func (r *Replica) askQuorum(round uint64, asked *peer) {
	for _, p := range r.lead.chooseVoters() {
		if p != nil && p != asked {
			r.ask(p, round)
		}
	}
}

// ask wants a round with p, or any later one, and has the replica told when p has echoed it.
func (r *Replica) ask(p *peer, round uint64) {
	isUnderWay := p.echoed < round && round <= p.asking.latest.round
	p.asking.wanted = p.asking.wanted || !isUnderWay
	p.waiting.Push(roundWait{r, round, r.host.now})
}

// hasHad reports whether this node has seen a map. It compares eras as well as versions, since controllers that start
// from old folders may give a version to a second map.
func (h *Host) hasHad(stamp clustermap.Stamp) bool {
	if broken.Enabled && broken.Rule("R4 an echo counts though its map is of another era") {
		return stamp.Version <= h.clusterMap.Version
	}
	return h.clusterMap.History().Remembers(stamp)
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
	for _, p := range l.voters {
		rounds.add(p.echoed)
	}
	return rounds.reachedBy(broken.If("R4 one backup of four confirms a read", 1, l.quorum()))
}

// tickConfirmations stops waiting for p's echo of old rounds. Their replicas' timers then ask all the backups.
func (h *Host) tickConfirmations(p *peer) {
	for p.waiting.Len() > 0 && h.now-p.waiting.Front().began >= h.tuning.Tick/2 {
		p.waiting.Pop().replica.Watch()
	}
}

// HastenReads asks every counted backup of a leader for a round, since a read has waited long that ran when the log ended at oldest.
// If this node lacks the map that an echo names, it has an entry committed instead, which confirms the read too.
func (r *Replica) HastenReads(oldest clustermap.Position) {
	for _, p := range r.lead.voters {
		r.ask(p, r.host.rounds.last+1)
		if p.echoAhead.heard > p.echoed && oldest == r.End() && r.onClock() {
			r.Propose(nil)
		}
	}
}
