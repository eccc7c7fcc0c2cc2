package serve

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/twophase"
	"lanternfall.example/tallow/internal/repl/replica"
)

// This file has the primary decide the provisional pops whose owners do not (rule P3 of package twophase).

const (
	// wantedPatience is how long an owner may keep other requests from a key. It is less than a plain write may wait.
	wantedPatience = time.Second
	// A pop that holds up nobody stays open, since its owner may yet withdraw it. Only mostStale do so beyond staleAge.
	staleAge, mostStale = time.Minute, 16
)

// An openPop is what a primary knows of a pop that has a lock. The zero value is one whose reply may have been delivered.
type openPop struct {
	// isHeld says that no primary has released its reply.
	isHeld bool
	// hasTurn says that its release has begun in this epoch.
	hasTurn bool
	// isInherited says that it is from an earlier epoch, and has not been released in this one.
	isInherited bool
	// verdictAt is the entry that decides it. isDelivered says that its owner has had it run, and isDropped that its owner has withdrawn it.
	verdictAt              clustermap.Seq
	isDelivered, isDropped bool
	// age counts the ticks in which a verdict could have been committed, so neither an outage nor a pause of this process.
	age time.Duration
}

func (l *leader) openPop(lock *twophase.Lock) *openPop {
	if l.pops[lock] == nil {
		if l.pops == nil {
			l.pops = map[*twophase.Lock]*openPop{}
		}
		l.pops[lock] = new(openPop)
	}
	return l.pops[lock]
}

// noteApplied follows each entry. It returns the lock of the pop that the entry is or repeats, if there is one.
func (r *partition) noteApplied(c *runningCall) *twophase.Lock {
	l, step := r.lead, c.call.Step
	switch {
	case l == nil && c.Request == nil && len(r.inflight.offers) == 0:
	case l != nil && c.entry.Seq == r.Marker():
		r.inheritPops()
	case step != nil && step.Kind == twophase.Finish:
		r.endOffers(step)
	case isCommand(c.call) && (c.call.PopName != nil || requestid.IsProvisional(c.call.RequestID)):
		lock := r.host.Machine.Blocks(r.id).LockOfPop(&c.call.Call)
		if lock != nil && l != nil && c.entry.Seq > r.Marker() && l.pops[lock] == nil {
			l.openPop(lock).isHeld = true
			r.Watch()
		}
		return lock
	}
	return nil
}

// precedeVerdict is told of an owner's Finish before it is logged. A pop that was delivered
// proves that those under it were, though their verdicts may have been lost with the last primary.
func (r *partition) precedeVerdict(verdict *twophase.Step) {
	records := r.host.Machine.Blocks(r.id)
	lock := records.LockOf(verdict)
	if lock == nil || !lock.IsPop {
		return
	}
	for _, earlier := range records.Under(lock) {
		if pop := r.lead.openPop(earlier); verdict.Commit && pop.verdictAt <= r.Applied() {
			r.noteDelivered(earlier)
			r.proposeVerdict(earlier, true)
		}
	}
	pop := r.lead.openPop(lock)
	if verdict.Commit && !pop.isHeld {
		r.noteDelivered(lock)
	}
	if pop.isDropped = !verdict.Commit && !pop.isDelivered; pop.isDropped {
		r.refuseBehind(lock)
	}
	pop.verdictAt = r.End().Seq + 1
}

func (r *partition) noteDelivered(lock *twophase.Lock) {
	r.lead.openPop(lock).isDelivered, r.lead.deliveredAt = true, r.host.now
}

// holdsReply reports whether a request waits here for a pop's reply.
func (r *partition) holdsReply(lock *twophase.Lock) bool { return r.inflight.offerOf(lock) != nil }

// proposeVerdict makes no request of it, since that could be started again in an epoch in which it no longer holds.
func (r *partition) proposeVerdict(lock *twophase.Lock, runs bool) {
	h, verdict := r.host, twophase.FinishOfPop(lock.Attempt, lock.Slot, runs)
	verdict.Swept = true
	p := pending{Request: &call.Request{Partition: r.id, Write: true, Payload: verdict.AppendPayload(nil, nil)}, arrived: h.now}
	c := h.callOf(p.Request)
	defer h.closeCall(p.Request)
	c.Backups, c.Unapplied = r.FollowersCapacity(), r.End().Seq-r.Applied()
	if c.Decode() != nil || !h.Machine.Admit(r.id, c, h.Now(), &p.Reply) {
		return
	}
	if c.Grant != nil {
		r.Propose(c.Grant)
	}
	p.at = r.Propose(p.Payload)
	if r.lead.openPop(lock).verdictAt = p.at.Seq; !runs {
		r.lead.lastWithdrawal = p.at.Seq
	}
	r.admission.noteStep(&p)
}

// tickPops reports whether anything is left to time.
func (r *partition) tickPops() bool {
	r.tickOffers()
	l, h := r.lead, r.host
	if l == nil || len(l.pops) == 0 || r.Busy() {
		return false
	}
	if !r.MayPropose() || !r.HasWorkingQuorum() || r.running != nil {
		return true
	}
	records, stale := h.Machine.Blocks(r.id), 0
	maps.DeleteFunc(l.pops, func(lock *twophase.Lock, _ *openPop) bool { return !records.Has(lock) })
	for _, pop := range l.pops {
		if r.Serving() || h.Closed() {
			pop.age += h.tuning.Tick
		}
		if pop.age >= staleAge && pop.verdictAt <= r.Applied() {
			stale++
		}
	}
	isOpen := func(lock *twophase.Lock) bool { return l.openPop(lock).verdictAt <= r.Applied() }
	for _, lock := range records.Locks() {
		if !lock.IsPop || !isOpen(lock) {
			continue
		}
		pop := l.openPop(lock)
		pop.isHeld = pop.isHeld || pop.isInherited && r.ProvesHeld(lock.Version)
		switch isSpare := pop.age >= staleAge && stale > mostStale; {
		case r.holdsReply(lock) && pop.verdictAt == 0:
		case pop.isHeld:
			r.proposeVerdict(lock, false)
		case r.Serving() && (isSpare || pop.age >= wantedPatience && r.isWanted(lock)) && !slices.ContainsFunc(records.Under(lock), isOpen):
			stale--
			h.stats.PopsSwept++
			r.admission.dismissPopsOf(lock)
			r.proposeVerdict(lock, true)
		}
	}
	return true
}

// IsStale reports whether a pop's owner has been silent for so long that no verdict is to be expected.
func (h *Host) IsStale(id clustermap.PartitionID, lock *twophase.Lock) bool {
	r := h.partition(id)
	return r != nil && r.lead != nil && r.lead.pops[lock] != nil && r.lead.pops[lock].age >= staleAge
}

// isWanted reports whether a pop holds up some request.
func (r *partition) isWanted(lock *twophase.Lock) bool {
	return r.admission.waitsFor(lock) || slices.ContainsFunc(r.host.Machine.Blocks(r.id).Over(lock), func(later *twophase.Lock) bool {
		return r.holdsReply(later) || r.admission.waitsFor(later)
	})
}

// waitsFor reports whether a lock has a key of some held request.
func (a *admission) waitsFor(lock *twophase.Lock) bool {
	return a.waiters != nil && a.waiters.awaitsVerdict(lock) || slices.ContainsFunc(a.held.locked.Items(), func(f *flow) bool {
		c, hasKeys := f.requests.Front().Call, false
		if !isCommand(c) {
			return true
		}
		for key := range c.Keys() {
			if hasKeys = true; lock.Covers(key) {
				return true
			}
		}
		return !hasKeys || lock.Covers(c.LockedKey)
	})
}

// dismissPopsOf refuses the waiting pops of a gateway that has fallen silent about one.
// If it hangs, each would hold its key in turn. If not, it sends them again.
func (a *admission) dismissPopsOf(lock *twophase.Lock) {
	process := requestid.ProcessOf(lock.Attempt)
	isTheirs := func(request *call.Request) bool {
		return requestid.IsProvisional(request.PopName) && bytes.Equal(requestid.ProcessOf(request.PopName), process)
	}
	dismiss := func(request *call.Request) bool { return isTheirs(request) && !request.Abandoned.Swap(true) }
	for _, o := range a.replica.inflight.offers {
		if dismiss(o.Request); isTheirs(o.Request) && o.isAccepted {
			o.isAsked, o.isAccepted = false, false // its answer is from before the silence, so it must be asked again
		}
	}
	for f := range a.held.all {
		for _, p := range f.requests.Items() {
			dismiss(p.Request)
		}
	}
	if a.waiters != nil {
		for _, w := range a.waiters.asleep() {
			if dismiss(w.Request) {
				w.Review()
			}
		}
	}
}

// inheritPops follows the applying of the marker. The mark must cover what any earlier primary may have released, before it is passed on.
func (r *partition) inheritPops() {
	l := r.lead
	r.InheritReleases()
	for _, lock := range r.host.Machine.Blocks(r.id).Locks() {
		if lock.IsPop {
			pop := l.openPop(lock)
			pop.isInherited, pop.isHeld = true, r.isBuried(lock)
			r.AnnounceReleases(replica.PopSet{UpTo: lock.Version})
		}
	}
	r.noteInheritance()
}

// setOfOnly returns a set with some open pops, and no other that is open. It may have those that have ended, which keeps it short.
func (r *partition) setOfOnly(versions []uint64) replica.PopSet {
	slices.Sort(versions)
	set := replica.PopSet{UpTo: versions[len(versions)-1]}
	if r.LoggedLevel() < clustermap.Level6 { // release 0.4 can't read exceptions
		return set
	}
	for _, lock := range r.host.Machine.Blocks(r.id).Locks() {
		if _, isGiven := slices.BinarySearch(versions, lock.Version); lock.IsPop && !isGiven && lock.Version < set.UpTo {
			set.Except = append(set.Except, lock.Version)
		}
	}
	slices.Sort(set.Except)
	return set
}
