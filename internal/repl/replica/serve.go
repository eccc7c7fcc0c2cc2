package replica

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/overload"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// clientQueues are a replica's unanswered requests, each queue in order of arrival.
// They outlive an epoch: a deposed primary learns from the next one's log what
// became of its writes, so their clients see a pause and not UNKNOWN.
type clientQueues struct {
	// held have not started.
	held      heldRequests
	trailing  int // requests that waited behind those in their connections, at the last tick
	pressure  overload.Gauge
	full      bool // as Clients.SetFull was last told
	moreStale bool // the last shedding stopped at its bound
	// entryCost is how long the latest entries ran, on average.
	entryCost time.Duration
	// recalledIn is the last period in which a write was answered from its stored reply.
	recalledIn uint64
	// writes are in the log, and wait to be applied.
	writes  queue[pending]
	writers writerIndex
	// reads have their answer, and wait for proof that it was current (R4).
	reads queue[pending]

	retryHeld bool   // a held request may have got its data, or room for its reply
	retry     func() // sets retryHeld
}

type pending struct {
	*call.Request
	ticket           uint64
	arrived, started time.Duration
	// at is a write's entry, or the end of the log when a read ran.
	at    clustermap.Position
	round uint64
	// place is how many entries were unapplied once a write had been logged.
	place clustermap.Seq
	// diskNeed and stops are those of a write's Call, which it gives up when it is logged.
	diskNeed int64
	stops    int
}

// Submit starts a client's request.
func (h *Host) Submit(request *call.Request) {
	if request.IsOutOfTurn() {
		h.refuseOutOfTurn(request, false)
		return
	}
	r := h.replica(request.Partition)
	if r == nil {
		h.redirect(request)
		return
	}
	h.tickets++
	p := pending{Request: request, ticket: h.tickets, arrived: h.now}
	why := r.queueAhead(request)
	if why == none {
		why = r.dispatch(p)
	}
	if why != none {
		r.hold(p, why)
		r.updateFull()
	}
}

// queueAhead returns what the held requests wait for that a new one must not pass.
func (r *replica) queueAhead(request *call.Request) obstacle {
	switch q := &r.held; {
	case q.len() == 0:
		return none
	case q.ready.len() > 0 || request.Behind && q.flows[request.Conn] != nil:
		return noTurn
	case q.writers.len() > 0 && request.Write:
		return noWindow
	}
	return none
}

// dispatch starts, redirects or drops a request, or else says why it must be held.
func (r *replica) dispatch(p pending) obstacle {
	h := r.host
	// A read behind its connection's write goes through the log, to keep their order.
	logged := p.Write || p.Behind && r.mayHaveWrite(p.Conn)
	switch {
	case p.Abandoned.Load():
		h.finish(p.Request, call.Unavailable) // its client may already have sent it again
	case !r.serving():
		if !r.redirects() {
			return noTurn
		}
		if p.Behind && r.hasStarted() {
			return awaitsEarlier
		}
		h.redirect(p.Request)
	case r.running != nil:
		return noTurn
	case p.IsChained() && r.followsUnapplied(p):
		return awaitsEarlier
	case logged && !r.hasWindow():
		return noWindow
	case (!logged || r.recalledIn == h.period.number) && !r.hasTime():
		r.yield()
		return noTurn
	case !p.HasReplyMemory(r.retry):
		return noReplyMemory
	case !h.Machine.Prepare(r.id, h.callOf(p.Request), r.retry) || r.waitsForTime(p):
		return notLoaded
	case p.Call.Level > r.lead.settings.Level:
		r.refuseTooNew(p)
	case p.Write && r.awaitsDiskSpace(p):
		return noDiskSpace
	case p.Write && p.Allowance != nil && !p.ReserveReply(h.Machine.ReplyBytes(r.id, p.Call)):
		return noMemory
	case logged:
		r.startWrite(p)
	default:
		r.startRead(p)
	}
	return none
}

func (h *Host) closeCall(request *call.Request) {
	h.calls.Release(request.Call)
	request.Call = nil
}

// callOf returns a request's call, which it keeps until it is logged or finished.
func (h *Host) callOf(request *call.Request) *call.Call {
	if request.Call == nil {
		request.Call = h.calls.Open(request.Payload)
	}
	return request.Call
}

// redirects reports whether clients are better off elsewhere. During a failover
// they are not, and stock clients would give up within a second.
func (r *replica) redirects() bool {
	h := r.host
	if r.since == 0 {
		return true
	}
	primary := h.peer(r.config.Leader.Node)
	return r.config.Phase == clustermap.Active && primary != nil && !primary.suspected
}

// hasStarted reports whether any request has started and is unanswered.
func (r *replica) hasStarted() bool { return r.writes.len()+r.reads.len() > 0 || r.runsRequest() }

func (r *replica) runsRequest() bool { return r.running != nil && r.running.Request != nil }

// startWrite logs a request, unless the Machine refuses it or has its reply already.
func (r *replica) startWrite(p pending) {
	h := r.host
	p.Call.Backups, p.Call.Unapplied = r.followersCapacity(), r.end().Seq-r.applied
	switch {
	case !p.Write && !p.Call.Crowded:
		r.logRequest(p)
	case p.Write && h.Machine.Recall(r.id, p.Call, h.Now(), &p.Reply):
		r.chargeRecall()
		r.endRead(p, call.Finished)
	case h.Machine.Admit(r.id, p.Call, h.Now(), &p.Reply):
		if p.Call.Grant != nil {
			r.propose(p.Call.Grant)
		}
		r.logRequest(p)
	default:
		if p.Declared || holdsBack(p.Request) {
			p.NoteRefusal()
		}
		h.finish(p.Request, call.Done)
	}
}

// holdsBack reports whether the Machine has answered a request with a refusal that no write may pass.
func holdsBack(request *call.Request) bool {
	refusal, returnsData := command.RefusalIn(request.Reply.Body), !request.Write || request.Takes
	return refusal == command.Restoring || refusal == command.Withheld && returnsData
}

// chargeRecall makes retries wait for the replica's time, as reads do. The log's window does not bound them.
func (r *replica) chargeRecall() {
	const usualTime = 10 * time.Microsecond
	r.slice().Used = usualTime
	r.spend()
	r.recalledIn = r.host.period.number
}

func (r *replica) logRequest(p pending) {
	p.at, p.Logged = r.propose(p.Payload), true
	p.started, p.place = r.host.now, p.at.Seq-r.applied
	r.host.closeCall(p.Request) // by the commit it would have left the cache, and decoding again is quicker
	r.writes.push(p)
	r.noteStart()
}

// startRead runs a read at once and then has it confirmed. One that must wait for a key to expire goes through the log instead.
func (r *replica) startRead(p pending) {
	r.run(&runningCall{call: p.Call, pending: p, now: r.host.Now()})
}

func (r *replica) endRead(p pending, progress call.Progress) {
	if progress == call.NeedsLog {
		r.logRead(p)
		return
	}
	chargeReply(p.Request)
	if !p.InRuns && holdsBack(p.Request) {
		p.NoteRefusal()
	}
	r.awaitConfirmation(p)
	r.noteStart()
}

// logRead sends a read through the log. One that has paused may find that the replica
// no longer serves, as when the clock has been set meanwhile, and then starts again.
func (r *replica) logRead(p pending) {
	if r.serving() && !r.waitsForTime(p) {
		r.logRequest(p)
		return
	}
	r.holdFirst(p)
	r.retry()
}

// chargeReply counts a reply that has just been built. That of a read is dropped at once if there is no room for it.
// That of a write may be the only copy of what the write removed, so its room was reserved.
func chargeReply(request *call.Request) {
	if !request.ChargeReply() && !request.Write {
		request.DiscardReply()
		request.Reply.Body = resp.AppendError(nil, command.ErrNoMemoryForReply.Error())
	}
}

func (r *replica) mayHaveWrite(conn uint64) bool { return r.writers.has(r.writes.items(), conn) }

// awaited reports whether the first of the writes waits for e.
func (r *replica) awaited(e *call.Entry) bool {
	return r.writes.len() > 0 && r.writes.front().at == e.Position
}

// settleEarlierRequests answers or restarts the requests whose fate the commit of e settles.
func (r *replica) settleEarlierRequests(e *call.Entry) {
	h := r.host
	// An entry made after a read ran, and committed, shows that the read was current.
	for r.reads.len() > 0 && r.reads.front().at.Epoch == e.Epoch && r.reads.front().at.Seq < e.Seq {
		h.finish(r.reads.pop().Request, call.Done)
	}
	if r.writes.len() > 0 && r.writes.front().at.Epoch < e.Epoch || r.reads.len() > 0 && r.reads.front().at.Epoch < e.Epoch {
		r.restartRequests()
	}
}

// restartRequests holds again the requests of an epoch that has ended without
// them. Epochs never fall along a log, so they can no longer commit.
func (r *replica) restartRequests() {
	started := slices.Concat(r.reads.items(), r.writes.items())
	r.reads.truncate(0)
	r.writes.truncate(0)
	r.holdAgain(started)
}

// holdAgain holds requests that had started, ahead of those that arrived later.
func (r *replica) holdAgain(started []pending) {
	all := slices.Concat(started, r.takeHeld())
	slices.SortFunc(all, byTicket)
	for _, p := range all {
		p.DiscardReply()
		r.hold(p, noTurn)
	}
	r.retryHeld = true
}
