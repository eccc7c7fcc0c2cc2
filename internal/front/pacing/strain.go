package pacing

import (
	"math/rand/v2"
	"time"

	"lanternfall.example/tallow/internal/base/overload"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// When a worker is itself the bottleneck, requests queue in its sockets, where no partition sees them. Their
// clients would hear nothing, hang up and connect again. So a worker that falls behind a crowd refuses
// whole arrivals at random, and more of them as the wait grows.

const (
	// Refusals begin at lateWait, and reach usualRefusals at usualWait. Five times the highest rate needs about that many, with
	// its retries. The rest goes slowly, since a worker that is late for lack of a processor gains little by serving nobody.
	lateWait, usualWait, longestWait = 150 * time.Millisecond, 250 * time.Millisecond, 750 * time.Millisecond
	usualRefusals, mostRefusals      = 0.85, 0.98
	// crowdedWait is how long sockets must wait for those of a hot slot to be queued behind the others.
	crowdedWait = 10 * time.Millisecond
	// leastRota is as many resting connections as make a late visit a sign of overload.
	leastRota = 64
	// A slot is hot once it has had this many more requests than all others together. Twice as many are remembered.
	hotLead = 128
)

// waiting describes the queue of all the sockets that are to be read as soon as possible.
func (w *Pacer) waiting() transport.Queue {
	return transport.Queue{Wait: max(w.sockets.Wait, w.queued.wait(*w.now)), Sockets: w.sockets.Sockets + w.queued.count}
}

func (w *Pacer) isCrowded() bool { return w.waiting().Wait >= crowdedWait }

// A strain is how far a worker is behind its clients.
type strain struct {
	gauge overload.Gauge
	// refused is the share of arrivals to refuse.
	refused float64

	splitBy int

	hotSlot clustermap.Slot
	lead    int
}

func (s *strain) isLate() bool { return s.refused > 0 }

// crowdOf returns the crowd that some of the worker's connections stand for.
func (s *strain) crowdOf(connections int) int { return connections * max(s.splitBy, 1) }

// judge sets the share to refuse. Resting connections show that there is an overload already. Otherwise the sockets must.
func (s *strain) judge(now time.Duration, queue transport.Queue, resting *runQueue) {
	queue.Sockets = s.crowdOf(queue.Sockets)
	s.gauge.NoteMove(queue.Wait)
	s.gauge.Tick(now, int(queue.Wait.Milliseconds()), func(senders int, long time.Duration) bool { return haveWaited(queue, senders, long) })
	var wait time.Duration
	if s.crowdOf(resting.count) >= leastRota {
		wait = resting.wait(now)
	}
	if wait > 0 || s.gauge.Overloaded(now) {
		wait = max(wait, queue.Wait)
	}
	s.refused = usualRefusals*progress(wait, lateWait, usualWait) + (mostRefusals-usualRefusals)*progress(wait, usualWait, longestWait)
	if s.isLate() {
		s.gauge.Prolong(now)
	}
}

// progress returns how far a wait has got from one bound to another, from 0 to 1.
func progress(wait, from, to time.Duration) float64 {
	return float64(min(max(wait, from), to)-from) / float64(to-from)
}

// haveWaited asks for a crowd in any case. One read of a bulk job takes long, so a few dozen of them can make a long wait.
func haveWaited(q transport.Queue, senders int, long time.Duration) bool {
	return q.Sockets >= max(senders, overload.Crowd) && q.Wait > long
}

// draw reports whether an arrival is to be refused.
func (s *strain) draw() bool { return s.isLate() && rand.Float64() < s.refused }

// follow finds the slot that has most of the requests, if one has, by Boyer and Moore's vote.
func (s *strain) follow(slot clustermap.Slot) {
	switch {
	case slot == s.hotSlot:
		s.lead = min(s.lead+1, 2*hotLead)
	case s.lead == 0:
		s.hotSlot = slot
	default:
		s.lead--
	}
}

// CrowdRests reports whether many of the worker's connections are being refused for overload.
func (w *Pacer) CrowdRests() bool { return w.strain.crowdOf(w.resting.count) >= leastRota }

// IsTooBusyFor reports whether the worker has no time for the command being dispatched.
// If one slot causes most of its load, only that slot's commands are refused, and their connections yield to the others.
func (p *Place) IsTooBusyFor(slot clustermap.Slot) bool {
	s := &p.pacer.strain
	s.follow(slot)
	spread := s.lead < hotLead
	hot := !spread && slot == s.hotSlot
	if hot && p.pace == watched && p.pacer.isCrowded() {
		p.slowTo(queued)
	}
	return p.unlucky && s.isLate() && (spread || hot)
}
