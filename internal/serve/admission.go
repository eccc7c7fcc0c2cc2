package serve

import (
	"time"

	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/replica"
)

// This file decides when a request starts. Submit takes it, dispatch checks each thing that could hold it up, and it is
// then logged or run.

// admission decides when each of a partition's requests starts, and holds it until then. Held requests outlive an epoch.
type admission struct {
	replica *partition
	held    heldRequests
	// recalledIn is the last period in which a write was answered from its stored reply.
	recalledIn uint64

	gate    *lockGate // nil until the replica has met a lock
	waiters *waiters  // nil unless a request has been parked lately
	keptPlaces
	// lastPush is the latest entry of a request that may do more than pop.
	lastPush clustermap.Seq
	// lastToFollow is the latest readsFollow of any line.
	lastToFollow clustermap.Seq
	// lastWrite is the latest entry of a request that writes.
	lastWrite clustermap.Seq
	fences    fences
	poppers   poppers
	rerun     rerun
	lookouts  map[string]*lookout // by key
	// readMetLock says that the read that has just been started must wait after all.
	readMetLock bool

	retryHeld bool   // a held request may have got its data, or memory for its reply
	retry     func() // sets retryHeld
}

// A pending is a request with what the core notes about it. It is copied from queue to queue.
type pending struct {
	*call.Request
	// ticket gives its order of arrival.
	ticket uint64
	// arrived is when its present wait began, and started when it was logged.
	arrived, started time.Duration
	// at is a write's entry, or the end of the log when a read ran.
	at clustermap.Position
	// heldAt is where the log ended when it was last held, if this replica led then.
	heldAt clustermap.Position
	// round is the one whose echo confirms a read.
	round uint64
	// place is how many entries were unapplied once a write had been logged.
	place clustermap.Seq
	// diskNeed and stops are those of a write's Call, which it gives up when it is logged.
	diskNeed int64
	stops    int
	// claim is set once the write has exceeded a grant.
	claim *replica.Claim
	// followsPush says that a waiter has been woken, perhaps for an entry that is not applied yet.
	followsPush bool
	// isOnTrial says that it is logged so, unless it has a PopName by then.
	isOnTrial bool
	// wasPutOff says that a provisional pop has failed to join a stack.
	wasPutOff bool
	// isHarmless says that its entry is known to replace no value. See marks.go.
	isHarmless bool
	// follows names the open provisional pop that its client has pipelined before it, if it is to be stacked on that.
	follows []byte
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
	if request.Write && !twophase.KeepsOrder(request.Payload) {
		unorder(request, ticket)
	}
	p := pending{Request: request, ticket: ticket, arrived: h.now}
	if request.Wait != nil {
		request.Wait.Began, request.Wait.Deadline = h.beginningOf(request.Wait), h.now+request.Wait.Limit
	}
	if request.AsksIndex {
		r.awaitIndex(p)
		return
	}
	if r.acceptsSpeculation(p) {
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

// startWaiting starts the waiters and the held requests that can go on. Each of those may free the other.
func (a *admission) startWaiting() {
	if a.handOverPlaces(); a.waiters != nil {
		a.serveWaiters()
	}
	if a.held.Len() == 0 {
		return
	}
	if a.dispatchHeld(); a.waiters != nil {
		a.serveWaiters()
	}
}

// queueAhead returns why a new request must queue behind the held ones, or none if it may be dispatched at once.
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
	switch {
	case p.Abandoned.Load() && !r.isBeingPromised(&p):
		h.finish(p.Request, call.Unavailable) // its client may already have sent it again
	case !r.Serving() && !r.passesClosure(p.Request):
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
	case !p.MayStart(a.retry):
		return notLoaded
	case !p.HasReplyMemory(a.retry):
		return noReplyMemory
	case a.followsPrecedent(&p):
		a.logBehindPrecedent(&p)
	case !h.Machine.Prepare(r.id, h.callOf(p.Request), a.retry) || a.waitsForTime(p):
		if p.Call != nil && p.Call.Loads != nil && p.Call.Loads.Last {
			return a.held.longWaitIfRoom()
		}
		return notLoaded
	case a.awaitsLookup(p.Request, p.Call), a.yieldsToRerun(&p):
		return a.held.longWaitIfRoom()
	case p.Call.Level > r.LoggedLevel():
		if p.Call.Level <= h.Level() {
			return notLoaded // the next step logs the new level
		}
		a.refuseTooNew(p)
	case p.Write && r.isThrottled(&p):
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
	p.Call.Hot = r.lead.heat.tooHotToLock
	a.screenMark(p.Call)
	switch {
	case !p.Write && !p.Call.Crowded:
		a.logRequest(p)
	case p.Write && h.Machine.Recall(r.id, p.Call, h.Now(), &p.Reply):
		a.chargeRecall()
		a.endRead(p, call.Finished)
	case p.Call.Step != nil && a.skipsVerdict(p):
	case p.Takes && p.follows == nil && a.startPoll(p):
		if a.gate != nil && a.gate.expectsPops {
			a.wakeHeld()
		}
	case h.Machine.Admit(r.id, p.Call, h.Now(), &p.Reply):
		if p.Call.Grant != nil {
			r.Propose(p.Call.Grant)
		}
		r.EndClaim(p.claim, r.End().Seq+1)
		if p.Call.HadRoom && p.Call.Unapplied > 0 { // a lone write is unlikely to have a successor
			a.notePrecedent(&p)
		}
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

// holdsBack reports whether the Machine has answered a request with a refusal that must also stop the writes behind it.
func holdsBack(request *call.Request) bool {
	refusal, returnsData := command.RefusalIn(request.Reply.Body), !request.Write || request.Takes
	return refusal.InvitesRetry() || refusal == command.Withheld && returnsData
}

// chargeRecall counts an answer that needed no entry, such as a retry's stored reply, against the partition's time. The
// window bounds only what is logged, so a flood of retries could otherwise take the whole core.
func (a *admission) chargeRecall() {
	r := a.replica
	const usualTime = 10 * time.Microsecond
	r.share.slice().Used = usualTime
	r.share.spend()
	a.recalledIn = r.host.period.number
}

// logRequest proposes a request, and tells each part of admission that keeps track of what is in the log.
func (a *admission) logRequest(p pending) {
	r := a.replica
	if step := p.Call.Step; step != nil && step.Kind == twophase.Finish && len(r.lead.pops) > 0 {
		r.precedeVerdict(step)
	}
	if a.waiters != nil {
		a.logBarriers(&p)
	}
	a.keepTimeInOrder(p.Request)
	isFenced := a.fence(&p)
	a.propose(&p, payloadToLog(&p))
	if p.Call.Step != nil {
		a.noteStep(&p)
	} else if !p.Write {
		a.noteLoggedRead(&p)
	} else if p.PopName != nil {
		a.notePop(&p)
	} else if isFenced {
		a.noteFenced(&p)
	}
	a.noteRerun(&p)
	if mayPush(&p) {
		a.lastPush = p.at.Seq
	}
	if p.Wait != nil {
		p.Wait.Turn = r.host.NextTicket()
	}
	if a.waiters != nil {
		a.noteLogged(&p)
	}
	if a.awaitCommit(&p); a.waiters != nil {
		a.advance(false)
	}
}

func (a *admission) propose(p *pending, payload []byte) {
	r := a.replica
	p.at, p.Logged = r.Propose(payload), true
	p.started, p.place = r.host.now, p.at.Seq-r.Applied()
}

func (a *admission) awaitCommit(p *pending) {
	r := a.replica
	r.host.closeCall(p.Request) // by the commit it would have left the cache, and decoding again is quicker
	r.traceLogged(p)
	r.inflight.writes.Push(*p)
	r.inflight.seen.note(p.Conn, p.at.Seq)
	r.shedder.noteStart()
}

// startRead runs a read, for one slice at least.
func (a *admission) startRead(p pending) {
	r := a.replica
	p.Trace.Enter(stages.Apply)
	if p.Lookup != nil {
		p.Call.Inputs = p.Lookup.Inputs
	}
	r.run(&runningCall{call: p.Call, pending: p, now: r.host.Now()})
}

// endRead takes a read that has run at the primary, and has it confirmed. One that has met an overdue key goes through
// the log instead.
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

// refuseTooNew refuses a command that needs a higher feature level than the partition's log has. That includes reads,
// since any of them might be logged.
func (a *admission) refuseTooNew(p pending) {
	r := a.replica
	p.Reply.Body = resp.AppendError(p.Reply.Body, p.Call.TooNewFor(r.LoggedLevel()).Error())
	if p.Declared {
		p.NoteRefusal()
	}
	r.host.finish(p.Request, call.Done)
}

// start is the end of dispatch. The request is prepared, and only a lock or the memory for its reply can still hold it
// up.
func (a *admission) start(p pending, logged bool) obstacle {
	r, h := a.replica, a.replica.host
	if a.judgePop(&p); a.followsHeldRun(&p) || a.followsFenced(&p) {
		return lockedKey
	}
	if a.followsPatternRead(&p) {
		return awaitsEarlier
	}
	if a.fillPlace(&p); p.Wait != nil && !p.Write {
		p.Reply.Lateness = h.latenessOf(p.Wait)
	} else if p.Wait != nil && a.joinsLine(&p) {
		return none
	}
	if a.yieldsToWaiters(&p) {
		return a.waitForKeys(&p)
	}
	logged = logged || a.followsWaiter(&p)
	switch verdict := a.judgeLocks(&p, logged); {
	case verdict == twophase.Hold:
		return a.waitForKeys(&p)
	case verdict == twophase.Refuse:
		p.Reply.Body = resp.AppendBulk(p.Reply.Body, (&twophase.Answer{Outcome: twophase.Locked}).AppendTrailer(nil))
		h.finish(p.Request, call.Done)
	case p.Write && p.Allowance != nil && !p.ReserveReply(h.Machine.ReplyBytes(r.id, p.Call)):
		return noMemory
	case logged || verdict == twophase.PassThroughLog:
		a.startWrite(p)
	default:
		if a.startRead(p); a.readMetLock {
			a.readMetLock = false
			a.retry() // its Finish may be in the log already
			if p.Call.LockedKey == nil && p.Lookup != nil {
				return a.held.longWaitIfRoom()
			}
			return lockedKey
		}
	}
	return none
}
