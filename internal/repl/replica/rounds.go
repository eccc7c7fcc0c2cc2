package replica

import (
	"time"

	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// This file runs the rounds of a link. A round is a frame that ends with an ask, and the frame that
// brings its echo. It carries the entries and confirms the reads of all the partitions that two nodes
// share. What comes up during one round waits for the next, so a busier link sends larger frames and
// not more of them, and the receiver syncs and answers once for each.

// rounds is a Host's part in all its links' rounds.
type rounds struct {
	last    uint64           // the last round begun, on any link
	early   uint64           // from BeginEarlyRounds to EndEarlyRounds, the first that it could begin
	wanted  []roundWait      // for the reads since voters were last asked
	changed clustermap.Stamp // the last map that changed one of its partitions
}

// ask begins a round.
type ask struct {
	round uint64
	// sync asks for a sync of the entries sent so far, and for the echo after it.
	sync bool
}

type echo struct {
	// heard is the last round that has come, and settled the last whose sync has ended too.
	heard, settled uint64
	// changed is the last map that changed any of the sender's partitions.
	changed clustermap.Stamp
}

// asking is the side of a link that begins rounds.
type asking struct {
	// wanted asks for a round once none is in flight, and urgent for one at once.
	wanted, urgent bool
	// syncBy is when the peer must be asked to sync, if it has been sent entries since it last was.
	syncBy   time.Duration
	unsynced bool

	// latest is the last round begun, and timed the oldest that is known to be in flight.
	latest, timed flight
	settled       uint64
	// These track the median times of rounds. They are zero until one has ended.
	usualWithSync, usualWithout time.Duration
	// late says that a round has taken much longer than that, and has not ended.
	late bool
}

type flight struct {
	ask
	began time.Duration
}

// answering is the side of a link that echoes rounds.
type answering struct {
	heard, settled uint64
	told           uint64 // heard, as of the last echo
	// mustSync says that a round has asked for a sync since the last Flush.
	mustSync bool
	echoDue  bool
	owed     fifo.Queue[owedEcho]
}

type owedEcho struct {
	round uint64
	mark  control.Mark
}

func (a *asking) inFlight() bool { return a.settled < a.latest.round }

// needSync notes entries that the peer must be asked to sync by some time.
func (a *asking) needSync(by time.Duration) {
	if !a.unsynced || by < a.syncBy {
		a.unsynced, a.syncBy = true, by
	}
}

// syncAtOnce has the next Flush begin a round with a sync, beside any that are in flight.
func (a *asking) syncAtOnce(now time.Duration) {
	a.needSync(now)
	a.urgent = true
}

func (a *asking) syncDue(now time.Duration) bool { return a.unsynced && a.syncBy <= now }

func (a *asking) roundWanted(now time.Duration) bool { return a.wanted || a.urgent || a.syncDue(now) }

// stepRounds starts a frame for p if a round is to begin or to be answered. The replicas
// have been stepped, so the log has the entries that came and the outbox has the acks.
func (h *Host) stepRounds(p *peer) {
	a := &p.answering
	if a.mustSync {
		a.mustSync = false
		a.owed.Push(owedEcho{a.heard, h.log.Mark()})
		h.wantSync = true
	}
	for a.owed.Len() > 0 && a.owed.Front().mark <= h.synced {
		a.settled, a.echoDue = a.owed.Pop().round, true
	}
	if a.owed.Len() == 0 && a.settled < a.heard {
		a.settled, a.echoDue = a.heard, true
	}
	if a.echoDue || p.asking.urgent || p.asking.roundWanted(h.now) && !p.asking.inFlight() {
		h.startFrame(p, 0)
	}
}

// addRounds ends a frame that is about to leave with the echo and the ask that are pending.
func (h *Host) addRounds(p *peer) {
	if a := &p.answering; a.echoDue || a.told < a.heard {
		a.echoDue, a.told = false, a.heard
		m := message{kind: kindEcho, echo: echo{a.heard, a.settled, h.rounds.changed}}
		p.outbox = m.appendTo(p.outbox)
	}
	a := &p.asking
	if !a.roundWanted(h.now) {
		return
	}
	h.rounds.last++
	next := flight{ask{h.rounds.last, a.syncDue(h.now)}, h.now}
	if !a.inFlight() {
		a.timed = next
	}
	a.latest, a.wanted, a.urgent = next, false, false
	if next.sync {
		a.unsynced, h.wantSync = false, true
	}
	p.outbox = (&message{kind: kindAsk, ask: next.ask}).appendTo(p.outbox)
}

func (a *answering) noteAsk(asked ask) {
	a.heard = max(a.heard, asked.round)
	a.mustSync = a.mustSync || asked.sync
	a.echoDue = a.echoDue || !asked.sync
}

// noteSettled ends the rounds up to one that the peer has echoed.
func (a *asking) noteSettled(round uint64, now time.Duration) {
	if round <= a.settled || !a.inFlight() {
		return
	}
	a.settled = round
	if round < a.timed.round {
		return
	}
	usual := a.usualTime(a.timed.ask)
	*usual = trackMedian(*usual, now-a.timed.began)
	a.timed, a.late = a.latest, false
}

func (a *asking) usualTime(like ask) *time.Duration {
	if like.sync {
		return &a.usualWithSync
	}
	return &a.usualWithout
}

// trackMedian moves an estimate a small step toward a sample, so that one stall hardly changes it.
func trackMedian(estimate, sample time.Duration) time.Duration {
	if estimate == 0 {
		return sample
	}
	step := estimate/8 + time.Microsecond
	return min(max(sample, estimate-step), estimate+step)
}

// tickRounds repeats a round that may have been lost. It also echoes one whose
// sync is slow, so that reads go on while no backup's disk does.
func (h *Host) tickRounds(p *peer) {
	if a := &p.asking; a.inFlight() && h.now-a.latest.began >= h.tuning.Tick && !p.silent {
		a.syncAtOnce(h.now)
	}
	if a := &p.answering; a.told < a.heard {
		a.echoDue = true
	}
}
