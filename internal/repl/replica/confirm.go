package replica

import (
	"time"

	"lanternfall.example/tallow/internal/base/broken"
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
	waiting   queue[roundWait]
}

type roundWait struct {
	replica *replica
	round   uint64
	began   time.Duration
}

// awaitConfirmation holds a read that has run.
func (r *replica) awaitConfirmation(p pending) {
	h := r.host
	p.at, p.round = r.end(), broken.If("R4 an earlier round confirms a read", h.rounds.last, h.rounds.last+1)
	if reads := r.inflight.reads.items(); len(reads) == 0 || reads[len(reads)-1].round != p.round {
		h.rounds.wanted = append(h.rounds.wanted, r)
	}
	r.inflight.reads.push(p)
}

// askWitnesses asks a quorum of backups of each partition that has new reads.
func (h *Host) askWitnesses() {
	for _, r := range h.rounds.wanted {
		if r.lead == nil || len(r.lead.witnesses) == 0 {
			r.watch()
		} else {
			r.askQuorum(nil)
		}
	}
	clear(h.rounds.wanted)
	h.rounds.wanted = h.rounds.wanted[:0]
}

// askOtherWitnesses finds another backup for the reads that wait for a peer that is late.
func (h *Host) askOtherWitnesses(late *peer) {
	for _, wait := range late.waiting.items() {
		if r := wait.replica; r.lead != nil && len(r.lead.witnesses) > r.lead.quorum() && r.inflight.reads.len() > 0 {
			r.askQuorum(late)
		}
	}
}

// askQuorum asks the best witnesses, but for one that has been asked already.
func (r *replica) askQuorum(asked *peer) {
	for _, p := range r.lead.chooseWitnesses() {
		if p != nil && p != asked {
			r.ask(p)
		}
	}
}

// ask wants a new round with p, and has the replica told when p echoes it.
func (r *replica) ask(p *peer) {
	h := r.host
	p.asking.wanted = true
	p.waiting.push(roundWait{r, h.rounds.last + 1, h.now})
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
	for p.waiting.len() > 0 && p.waiting.front().round <= p.echoed {
		p.waiting.pop().replica.confirmReads()
	}
}

// confirmReads answers the reads whose round a quorum of counted backups have echoed.
func (r *replica) confirmReads() {
	if r.lead == nil || r.busy {
		return
	}
	echoed := r.lead.echoed()
	if broken.Rule("R4 reads are not confirmed") {
		echoed = ^uint64(0)
	}
	r.finishReads(echoed)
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

func (r *replica) finishReads(echoed uint64) {
	for r.inflight.reads.len() > 0 && r.inflight.reads.front().at.Epoch == r.config.Epoch && r.inflight.reads.front().round <= echoed {
		r.inflight.finishRead()
	}
	if r.lead.handover.draining {
		r.touch()
	}
}

// tickConfirmations leaves the reads that have waited long for p to their replicas' own timers.
func (h *Host) tickConfirmations(p *peer) {
	for p.waiting.len() > 0 && h.now-p.waiting.front().began >= h.tuning.Tick/2 {
		p.waiting.pop().replica.watch()
	}
}

// tickReads asks every counted backup about reads that have waited long. If this node lacks
// the map that an echo names, it has an entry committed instead, which confirms them too.
func (r *replica) tickReads() {
	h := r.host
	if r.confirmReads(); r.inflight.reads.len() == 0 || h.now-r.inflight.reads.front().arrived < h.tuning.Tick/2 {
		return
	}
	for _, p := range r.lead.witnesses {
		r.ask(p)
		if p.echoAhead.heard > p.echoed && r.inflight.reads.front().at == r.end() && r.onClock() {
			r.propose(nil)
		}
	}
}
