package serve

import (
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/replica"
)

// admission decides when each of a replica's requests starts, and holds it until then. Held requests outlive an epoch.
type admission struct {
	replica *partition
	held    heldRequests
	// recalledIn is the last period in which a write was answered from its stored reply.
	recalledIn uint64

	gate    *lockGate // nil until the replica has met a lock
	waiters *waiters  // nil unless a request has been parked lately
	// lastPush is the latest entry of a request that may do more than pop.
	lastPush clustermap.Seq
	// lastFinish is the latest entry that frees a lock.
	lastFinish clustermap.Seq
	// lastWrite is the latest entry of a request that writes.
	lastWrite clustermap.Seq
	fences    fences
	rerun     rerun
	// readMetLock says that the read that has just been started must wait after all.
	readMetLock bool

	retryHeld bool   // a held request may have got its data, or memory for its reply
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
	// claim is set, from clustermap.Level5, once the write has exceeded a grant.
	claim *replica.Claim
	// followsPush says that a waiter has been woken for an entry that is not applied yet.
	followsPush bool
}

// Submit starts a client's request.
func (h *Host) Submit(request *call.Request) {
	if request.IsOutOfTurn() {
		h.refuseOutOfTurn(request, false)
		return
	}
	r := h.partition(request.Partition)
	if r == nil {
		h.redirect(request)
		return
	}
	ticket := h.NextTicket()
	if request.Write && command.StepHeaderOf(request.Payload) != nil {
		unorder(request, ticket)
	}
	p := pending{Request: request, ticket: ticket, arrived: h.now}
	if request.Wait != nil {
		request.Wait.Began = h.beginningOf(request.Wait)
	}
	if request.AsksIndex {
		r.awaitIndex(p)
		return
	}
	if r.acceptsDraft(p) {
		return
	}
	why := r.admission.queueAhead(request)
	if why == none {
		why = r.admission.dispatch(p)
	}
	if why != none {
		r.admission.hold(p, why)
		r.shedder.updateFull()
	}
}

// queueAhead returns what the held requests wait for that a new one must not pass.
func (a *admission) queueAhead(request *call.Request) obstacle {
	switch q := &a.held; {
	case q.Len() == 0, settles(request):
		return none
	case q.ready.Len() > 0 || request.Behind && q.flows[request.Conn] != nil:
		return noTurn
	case q.writers.Len() > 0 && request.Write:
		return noWindow
	}
	return none
}

// dispatch starts, redirects or drops a request, or else says why it must be held.
func (a *admission) dispatch(p pending) obstacle {
	r, h := a.replica, a.replica.host
	// A read behind its connection's write goes through the log, to keep their order.
	logged := p.Write || p.SeesEarlier() && r.inflight.mayHaveWrite(p.Conn)
	if p.Wait != nil && r.lead != nil {
		a.pinToStreamEnds(&p)
	}
	switch {
	case p.Abandoned.Load() && !r.isBeingPromised(&p):
		h.finish(p.Request, call.Unavailable) // its client may already have sent it again
	case !r.Serving():
		if !r.BetterElsewhere() {
			return noTurn
		}
		if p.Behind && r.inflight.any() {
			return awaitsEarlier
		}
		if r.answersAsBackup(&p) {
			return a.dispatchAtBackup(p)
		}
		h.redirect(p.Request)
	case r.running != nil:
		return noTurn
	case p.IsChained() && r.inflight.followsUnapplied(p):
		return awaitsEarlier
	case logged && !r.window.isOpen() && !a.passesWindow(&p):
		return noWindow
	case (!logged || a.recalledIn == h.period.number) && !r.share.hasTime():
		r.share.yield()
		return noTurn
	case !p.HasReplyMemory(a.retry):
		return noReplyMemory
	case !h.Machine.Prepare(r.id, h.callOf(p.Request), a.retry) || a.waitsForTime(p):
		if p.Call != nil && p.Call.Loads != nil && p.Call.Loads.Last {
			return a.held.longWaitIfRoom()
		}
		return notLoaded
	case a.awaitsCensus(p.Request, p.Call), a.yieldsToRerun(&p):
		return a.held.longWaitIfRoom()
	case p.Call.Level > r.LoggedLevel():
		if p.Call.Level <= h.Level() {
			return notLoaded // the next step logs it
		}
		a.refuseTooNew(p)
	case p.Write && r.restsFrom(&p):
		return a.held.longWaitIfRoom()
	case p.Write && a.awaitsDiskSpace(p):
		return noDiskSpace
	default:
		return a.start(p, logged)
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

// startWrite logs a request, unless the Machine refuses it or has its reply already.
func (a *admission) startWrite(p pending) {
	r, h := a.replica, a.replica.host
	p.Call.Backups, p.Call.Unapplied = r.FollowersCapacity(), r.End().Seq-r.Applied()
	p.Call.Hot, p.Call.Turn = r.lead.heat.tooHotToLock, h.period.number
	switch {
	case !p.Write && !p.Call.Crowded:
		a.logRequest(p)
	case p.Write && h.Machine.Recall(r.id, p.Call, h.Now(), &p.Reply):
		a.chargeRecall()
		a.endRead(p, call.Finished)
	case p.Call.Step != nil && a.skipsVerdict(p):
	case p.Takes && a.startPoll(p):
	case h.Machine.Admit(r.id, p.Call, h.Now(), &p.Reply):
		if p.Call.Grant != nil {
			r.Propose(p.Call.Grant)
		}
		r.EndClaim(p.claim, r.End().Seq+1)
		a.logRequest(p)
	default:
		r.EndClaim(p.claim, 0)
		if p.Declared || holdsBack(p.Request) {
			p.NoteRefusal()
		} else if command.RefusalIn(p.Reply.Body) == command.Withheld {
			p.NoteLimit()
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
func (a *admission) chargeRecall() {
	r := a.replica
	const usualTime = 10 * time.Microsecond
	r.share.slice().Used = usualTime
	r.share.spend()
	a.recalledIn = r.host.period.number
}

func (a *admission) logRequest(p pending) {
	r := a.replica
	if step := p.Call.Step; step != nil && step.Kind == twophase.Finish && len(r.lead.takes) > 0 {
		r.precedeVerdict(step)
	}
	a.keepTimeInOrder(p.Request)
	isFenced := a.fence(&p)
	p.at, p.Logged = r.Propose(payloadToLog(p.Request)), true
	p.started, p.place = r.host.now, p.at.Seq-r.Applied()
	if p.Call.Step != nil {
		a.noteStep(&p)
	} else if !p.Write {
		a.noteLoggedRead(&p)
	} else if p.Take != nil {
		a.noteTake(&p)
	} else if isFenced {
		a.noteFenced(&p)
	}
	a.noteRerun(&p)
	a.noteStreamEnds(&p)
	fed := a.noteLogged(&p)
	r.host.closeCall(p.Request) // by the commit it would have left the cache, and decoding again is quicker
	r.inflight.writes.Push(p)
	r.inflight.seen.note(p.Conn, p.at.Seq)
	r.shedder.noteStart()
	a.wake(true, fed...)
}

// startRead runs a read at once and then has it confirmed. One that must wait for a key to expire goes through the log instead.
func (a *admission) startRead(p pending) {
	r := a.replica
	if p.Census != nil {
		p.Call.Briefing = p.Census.Briefing
	}
	r.run(&runningCall{call: p.Call, pending: p, now: r.host.Now()})
}

func (a *admission) endRead(p pending, progress call.Progress) {
	r := a.replica
	if progress == call.NeedsLog {
		a.logRead(p)
		return
	}
	chargeReply(p.Request)
	if !p.InRuns && holdsBack(p.Request) {
		p.NoteRefusal()
	}
	r.host.closeCall(p.Request) // so that the next request reuses it while it is in the cache
	r.awaitConfirmation(p)
	r.inflight.seen.note(p.Conn, r.Applied())
	r.shedder.noteStart()
}

// logRead sends a read through the log. One that has paused may find that the replica
// no longer serves, as when the clock has been set meanwhile, and then starts again.
func (a *admission) logRead(p pending) {
	if a.replica.Serving() && !a.waitsForTime(p) {
		a.logRequest(p)
		return
	}
	a.holdFirst(p)
	a.retry()
}

// chargeReply counts a reply that has just been built. That of a read is dropped at once if there is no room for it.
// That of a write may be the only copy of what the write removed, so its room was reserved, as was that of an assured read.
func chargeReply(request *call.Request) {
	if request.ChargeReply() || request.Write || request.IsAssured() {
		request.KeepReply()
		return
	}
	request.DiscardReply()
	request.Reply.Body = resp.AppendError(nil, command.ErrNoMemoryForReply.Error())
}

// refuseTooNew keeps a command out of the log until that has the command's level. Even a read might be logged.
func (a *admission) refuseTooNew(p pending) {
	r := a.replica
	p.Reply.Body = resp.AppendError(p.Reply.Body, p.Call.TooNewFor(r.LoggedLevel()).Error())
	if p.Declared {
		p.NoteRefusal()
	}
	r.host.finish(p.Request, call.Done)
}
