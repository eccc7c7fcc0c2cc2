package serve

import (
	"bytes"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file holds the replies of provisional pops until they may be released (rules P3 and P5 of package twophase).
//
// A pop of which the backups have heard is lost if its owner dies, alone or with the primary. So they hear of one
// only when all under it have been delivered, and a death costs each key one element at most.

// staleAnswer is the age from which an owner is asked again after a slow commit, in which it may have frozen.
const staleAnswer = 10 * time.Millisecond

// An offer is a request that has its reply, and a lock for it.
type offer struct {
	pending
	lock *twophase.Lock
	// isAsked says that its owner has been asked for it, and isAccepted that it has answered the last question. Until then it counts its silence.
	isAsked, isAccepted bool
	silence             time.Duration
	// isSentOn says that this node has asked a later primary to withdraw it.
	isSentOn bool
	// isAhead says that its owner has been asked before its turn, and isAnnounced that the backups may have heard of it.
	isAhead, isAnnounced bool
	// awaitsCommit says that its reply has waited for an earlier verdict to commit since its gateway answered at acceptedAt.
	awaitsCommit bool
	acceptedAt   time.Duration
}

// isOwn reports whether this node has the client's socket.
func (o *offer) isOwn() bool { return o.PopOwner != nil && o.PopOwner.Withdraw != nil }

// takeDeferral reports whether its owner could not pass the reply on yet. Its lock might then hold up the very replies that it waits for.
func (o *offer) takeDeferral() bool {
	owner := o.PopOwner
	return owner != nil && (owner.IsDeferred.Swap(false) || owner.IsEarly != nil && owner.IsEarly())
}

// keepsPop is told of each request whose entry has been applied, and reports whether that must not be answered yet.
func (a *admission) keepsPop(p pending, lock *twophase.Lock) bool {
	r, in := a.replica, &a.replica.inflight
	if p.wasPutOff = p.Reply.PutOff && p.follows == nil; p.Reply.PutOff {
		a.returnToLine(p)
		return true
	}
	if lock == nil || !p.Takes || resp.IsError(p.Reply.Body) {
		return false
	}
	if earlier := in.offerOf(lock); earlier != nil { // its gateway has sent it again
		in.giveUpOffer(earlier)
	}
	if p.PopOwner != nil {
		p.PopOwner.HasLocked = true
	}
	o := &offer{pending: p, lock: lock}
	if in.offers = append(in.offers, o); in.offerByLock == nil {
		in.offerByLock = map[*twophase.Lock]*offer{}
	}
	in.offerByLock[lock] = o
	r.Watch()
	return true
}

// returnToLine holds a fenced call that has left no trace, ahead of what was sent behind it.
func (a *admission) returnToLine(p pending) {
	p.DiscardReply()
	a.takeBack(&p)
	p.followsPush = false
	_ = a.replica.host.callOf(p.Request).Decode() // a review needs its keys
	a.currentGate()
	a.hold(p, lockedKey)
	slices.SortFunc(a.held.flows[flowKey(p.Request, lockedKey)].requests.Items(), byTicket)
	a.retry()
}

func (in *inflight) offerOf(lock *twophase.Lock) *offer { return in.offerByLock[lock] }

func (in *inflight) dropOffer(o *offer) {
	delete(in.offerByLock, o.lock)
	if in.offers = slices.DeleteFunc(in.offers, func(other *offer) bool { return other == o }); len(in.offers) == 0 {
		in.offerByLock = nil
	}
	if a := &in.replica.admission; a.held.flows[flowKey(o.Request, lockedKey)] != nil {
		a.retry()
	}
}

func (in *inflight) giveUpOffer(o *offer) {
	in.dropOffer(o)
	in.giveUp(o.pending)
}

func (in *inflight) answerOffer(o *offer) {
	in.dropOffer(o)
	in.replica.host.answer(o.Request)
}

// reviewOffers moves each as far as it can go.
func (r *partition) reviewOffers() {
	in := &r.inflight
	var accepted []uint64
	for _, o := range slices.Clone(in.offers) {
		switch {
		case r.MayPropose():
			if r.advanceOffer(o) {
				accepted = append(accepted, o.lock.Version)
			}
		case r.lead != nil, o.isSentOn, !r.BetterElsewhere():
		case o.isOwn():
			o.isSentOn = true
			o.PopOwner.Withdraw(twophase.FinishOfPop(o.lock.Attempt, o.lock.Slot, false), nil)
		default:
			in.giveUpOffer(o) // its gateway asks the new primary
		}
	}
	if len(accepted) > 0 {
		r.AnnounceReleases(r.setOfOnly(accepted))
	}
}

// advanceOffer reports whether the backups must now be told of the pop. That waits for its owner's answer, so that the next primary
// can withdraw the pop of a silent one. The owner is asked again meanwhile, so that its last word is only one round trip before its reply.
func (r *partition) advanceOffer(o *offer) (mustAnnounce bool) {
	if o.isAsked && !o.isAccepted {
		return false
	}
	l := r.lead
	pop := l.openPop(o.lock)
	switch {
	case pop.verdictAt != 0, o.isSentOn, r.running != nil, !r.host.Machine.Blocks(r.id).Has(o.lock):
		return false
	case r.Applied() < l.lastWithdrawal: // that may have been meant for an earlier lock of the same name
		return false
	}
	hasTurn, isNext := r.turnOf(o.lock)
	if !hasTurn && !isNext {
		return false
	}
	if pop.hasTurn, o.isAhead = hasTurn, !hasTurn; !o.isAsked {
		r.askOwner(o)
	}
	if !hasTurn || !o.isAccepted {
		return false
	}
	if pop.isHeld && !o.isAnnounced && o.takeDeferral() {
		o.arrived = r.host.now // so it returns to the end of the line
		r.proposeVerdict(o.lock, false)
		return false
	}
	switch o.isAnnounced = true; {
	case !r.HasAnnounced(o.lock.Version):
		r.askOwner(o)
		return true
	case !r.QuorumHasHeard(o.lock.Version):
	case r.isBuried(o.lock):
		o.awaitsCommit = o.PopOwner != nil && o.PopOwner.Ask != nil
	case o.awaitsCommit && r.host.now-o.acceptedAt > staleAnswer:
		o.awaitsCommit = false
		r.askOwner(o)
	default:
		pop.isHeld, pop.isInherited, pop.age = false, false, 0
		r.noteReleased(o)
		r.inflight.answerOffer(o)
	}
	return false
}

// turnOf reports whether the pops directly under one have been delivered, so that its release may begin.
// If not, it is next if only pops of its own gateway that have their turns are left. That gateway can then be asked
// ahead, which saves a round trip: its verdict on those shows that its answer still holds.
func (r *partition) turnOf(lock *twophase.Lock) (hasTurn, isNext bool) {
	for under := range r.host.Machine.Blocks(r.id).DirectlyUnder(lock) {
		switch pop := r.lead.openPop(under); {
		case pop.isDelivered:
		case pop.hasTurn && pop.verdictAt == 0 && bytes.Equal(requestid.ProcessOf(under.Attempt), requestid.ProcessOf(lock.Attempt)):
			isNext = true
		default:
			return false, false
		}
	}
	return !isNext, isNext
}

// isBuried reports whether a pop's reply must stay, since the verdict on one under it has yet to be applied. What the
// backups hear is lost when they restart, but the log is not. So any later primary knows that such a pop was never released.
func (r *partition) isBuried(lock *twophase.Lock) bool {
	for range r.host.Machine.Blocks(r.id).DirectlyUnder(lock) {
		return lock.Settings.Level >= clustermap.Level7
	}
	return false
}

func (r *partition) askOwner(o *offer) {
	if o.isAsked, o.isAccepted = true, o.PopOwner == nil || o.PopOwner.Ask == nil; !o.isAccepted {
		o.PopOwner.Ask(func() {
			o.isAccepted, o.silence, o.acceptedAt = true, 0, r.host.now
			r.Touch()
		})
	}
}

// endOffers follows the applying of a Finish, and ends the offers that have lost their locks.
func (r *partition) endOffers(verdict *twophase.Step) {
	in, records := &r.inflight, r.host.Machine.Blocks(r.id)
	if verdict.Commit {
		i := slices.IndexFunc(in.offers, func(o *offer) bool { return bytes.Equal(verdict.Attempt, o.lock.Attempt) })
		if i >= 0 && !records.Has(in.offers[i].lock) {
			in.answerOffer(in.offers[i])
		}
		return
	}
	for _, o := range slices.Clone(in.offers) {
		switch {
		case records.Has(o.lock):
		case o.isSentOn: // its name is spent, since that verdict may come again
			in.dropOffer(o)
			r.host.redirect(o.Request)
		default:
			in.dropOffer(o)
			r.admission.returnToLine(o.pending)
		}
	}
}

// tickOffers ends those that wait in vain.
func (r *partition) tickOffers() {
	in, h := &r.inflight, r.host
	for _, o := range slices.Clone(in.offers) {
		works := r.MayPropose() && r.HasWorkingQuorum() && r.HearsQuorum()
		switch {
		case !h.Machine.Blocks(r.id).Has(o.lock) && r.running == nil: // a restore has dropped it
			in.giveUpOffer(o)
		case !works:
			if h.isOutOfTime(o) {
				in.giveUpOffer(o)
			}
		case r.running == nil && r.lead.openPop(o.lock).verdictAt <= r.Applied():
			r.awaitOwner(o)
		}
	}
}

// isOutOfTime reports whether an offer's client can wait no longer to learn its fate. Once the backups may have heard of
// the pop, the next primary may run it. UNKNOWN could then not withdraw it, so even an impatient client is kept waiting.
func (h *Host) isOutOfTime(o *offer) bool {
	isKept := h.isPatient(o.pending) || o.isAnnounced && h.canWait(o.pending)
	return !isKept && (o.Abandoned.Load() || o.HasExpired() || h.now-o.started >= h.tuning.Hold)
}

// awaitOwner gives up on a gateway that does not answer. No verdict is logged in a handover, so that can't wait for turns either.
func (r *partition) awaitOwner(o *offer) {
	pop, draining := r.lead.openPop(o.lock), r.Draining()
	if o.isAsked && !o.isAccepted {
		o.silence += r.host.tuning.Tick
	}
	switch {
	case pop.verdictAt != 0: // a stop of the log has skipped it
	case draining && o.isAhead:
	case o.isAccepted:
		return
	case draining && !o.isAsked, o.silence >= briefWait && (draining || o.Abandoned.Load()):
	case o.silence >= r.host.tuning.Hold, o.silence >= wantedPatience && r.isWanted(o.lock):
		r.admission.dismissPopsOf(o.lock)
	default:
		return
	}
	if pop.isHeld {
		r.proposeVerdict(o.lock, false)
	} else {
		r.inflight.giveUpOffer(o)
	}
}
