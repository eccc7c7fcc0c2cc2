package serve

import (
	"time"

	"lanternfall.example/tallow/internal/base/overload"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/repl/replica"
)

// This file sheds load: it refuses what an overloaded partition cannot serve soon, while [overload.Gauge] decides
// whether it is overloaded. A node has a gauge too, for a load that is spread so thinly that no single partition's queue
// shows it.

// A shedder refuses requests for one replica.
type shedder struct {
	replica   *partition
	pressure  overload.Gauge
	trailing  int  // requests that waited behind the held ones in their connections, at the last tick
	full      bool // as Clients.SetFull was last told
	moreStale bool // the last shedding stopped at its bound
}

// waited returns how long a request has waited, in this node's buffers too.
func (h *Host) waited(p *pending) time.Duration { return h.now - p.arrived + p.Waited }

// queueLength counts the held requests, and those that wait behind them in their connections.
func (s *shedder) queueLength() (count int) {
	for f := range s.replica.admission.held.queued {
		requests := f.requests.Items()
		count += len(requests) + requests[len(requests)-1].Trailing
	}
	return count
}

// noteStart counts a request that has been served.
func (s *shedder) noteStart() {
	s.pressure.Served++
	s.replica.host.pressure.Served++
}

// noteMove is told that a held request has left the queue by its turn, and how long it had waited.
func (s *shedder) noteMove(waited time.Duration) {
	s.pressure.NoteMove(waited)
	s.replica.host.pressure.NoteMove(waited)
}

func (s *shedder) isShedding() bool {
	r := s.replica
	return s.pressure.Overloaded(r.host.now) || r.host.pressure.Overloaded(r.host.now)
}

// tickOverload judges the node as a whole. That takes queues in several partitions, since all the others would have
// requests refused too.
func (h *Host) tickOverload() {
	var queued, partitions int
	for _, watched := range h.Watched() {
		r := partitionOf(watched)
		if r.admission.held.load() > 0 && r.Serving() && !r.shedder.pressure.Overloaded(h.now) {
			queued += r.shedder.queueLength()
			partitions++
		}
	}
	if partitions < overload.Several {
		queued = 0
	}
	if h.pressure.Overloaded(h.now) && h.pressure.IsLong(2*queued) { // refusals keep it near its room
		h.pressure.Prolong(h.now)
	}
	h.pressure.Tick(h.now, queued, func(senders int, long time.Duration) bool {
		// One client of a gateway has a run in each partition that it uses.
		const runsPerSender = 16
		return h.haveWaited(h.Watched(), senders, long, runsPerSender, queued) && h.partitionsWaiting(long, queued) >= overload.Several
	})
}

func (h *Host) partitionsWaiting(long time.Duration, backlog int) (count int) {
	for i := range h.Watched() {
		if h.haveWaited(h.Watched()[i:i+1], 1, long, 1, backlog) {
			count++
		}
	}
	return count
}

// shed refuses the requests that have waited too long, if the partition is overloaded.
func (s *shedder) shed() {
	r := s.replica
	h, queued := r.host, s.queueLength()
	s.trailing = max(queued-r.admission.held.load(), 0)
	if !r.Serving() {
		queued = 0
	}
	s.pressure.Tick(h.now, queued, func(senders int, long time.Duration) bool {
		return h.haveWaited([]*replica.Replica{r.Replica}, senders, long, 1, queued)
	})
	s.shedSome()
	s.updateFull()
}

// shedSome refuses the held requests that have waited too long. If there are many, as when an overload has just been
// recognised, it leaves some to later steps. Refusing 100,000 at once would hold up the node's other partitions for a
// fifth of a second.
func (s *shedder) shedSome() {
	r := s.replica
	const mostInStep = 512
	h, refused := r.host, 0
	if r.admission.held.Len() > 0 && r.Serving() && s.isShedding() {
		isStale := func(f *flow, _ bool) bool {
			first := f.requests.Front()
			return refused < mostInStep && h.waited(first) > h.tuning.ShedWait && !settles(first.Request) && !first.Patient
		}
		r.admission.endHeld(isStale, func(request *call.Request) {
			refused++
			s.refuseStale(request)
		})
	}
	s.moreStale = refused == mostInStep
	if s.moreStale {
		r.Touch()
	}
}

func (s *shedder) refuseStale(request *call.Request) {
	r := s.replica
	if h := r.host; s.pressure.Overloaded(h.now) {
		s.pressure.Prolong(h.now)
	}
	r.host.finish(request, call.Overloaded)
}

// updateFull has new requests refused at once, while an overloaded partition holds as many as it can start soon.
func (s *shedder) updateFull() {
	r := s.replica
	h, own, queued := r.host, &s.pressure, r.admission.held.load()
	full := false
	switch {
	case queued == 0 || !r.Serving():
	case own.Overloaded(h.now) && own.IsLong(queued+s.trailing):
		own.Prolong(h.now)
		full = true
	case h.pressure.Overloaded(h.now) && h.pressure.IsLong(h.held) && queued > own.Room():
		full = true
	}
	if full != s.full {
		s.full = full
		h.Clients.SetFull(r.id, full)
	}
}

// A sender is a connection, or a run of requests within one. Tallow's own client names the run of each request.
type sender struct{ conn, run uint64 }

// runPatience is how many times longer a run must have waited than a connection, and in how much larger a backlog, to
// count as a sender that suffers. Each lone call of the Go client is a run of its own. Without this, a few lightly
// loaded clients would pass for a crowd whenever the machine is slow for a moment.
const runPatience = 4

// haveWaited reports whether so many senders have a request that has waited so long, in replicas that serve.
func (h *Host) haveWaited(replicas []*replica.Replica, senders int, long time.Duration, runsPerSender, backlog int) bool {
	seen, wanted := map[sender]bool{}, senders*runsPerSender
	long, longForRun := overload.Long(long, backlog), runPatience*overload.Long(long, backlog/runPatience)
	count := func(s sender, weight int) {
		if !seen[s] {
			seen[s] = true
			wanted -= weight
		}
	}
	for _, each := range replicas {
		r := partitionOf(each)
		if r.admission.held.Len() == 0 || !r.Serving() {
			continue
		}
		for f := range r.admission.held.queued {
			for _, p := range f.oldest() {
				if h.waited(&p) <= long {
					break
				}
				count(sender{conn: p.Conn}, runsPerSender)
				if p.Declared && h.waited(&p) > longForRun {
					count(sender{p.Conn, p.Since}, 1)
				}
				if wanted <= 0 {
					return true
				}
			}
		}
	}
	return false
}

// oldest returns those of a flow's first requests that may have different senders.
func (f *flow) oldest() []pending {
	const mostScanned = 8 << 10
	requests := f.requests.Items()
	if !requests[0].Declared {
		return requests[:1]
	}
	return requests[:min(len(requests), mostScanned)]
}
