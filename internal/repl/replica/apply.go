package replica

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A backup that is catching up, as after a snapshot, gets this fraction of each
// Flush and of the memory for entries. The rest is for partitions with clients waiting.
const catchUpDivisor = 4

// A backup applies in short steps, since reads and commits wait for its answers meanwhile. A step
// takes this fraction of a Flush, or more if that is needed to clear a fraction of the backlog.
// On a saturated core short steps would shorten no Flush, and only leave the backups behind.
const (
	backupStepDivisor = 16
	backlogDivisor    = 8
)

// apply runs committed entries in order.
func (r *replica) apply() {
	h := r.host
	for from := r.applied; r.running == nil && !r.waiting && r.canApply(); {
		if !r.hasTimeToApply(from) {
			r.share.yield()
			return
		}
		e := r.nextToApply()
		if e == nil {
			return
		}
		if r.applied >= r.previewed {
			r.addUpcoming()
			h.preview()
		}
		c := r.callIn(e)
		c.Committed = true
		if !h.Machine.Prepare(r.id, c, r.wake) {
			r.waiting = true
			r.loadAhead()
			return
		}
		r.startEntry(e, c)
	}
}

// hasTimeToApply reports whether a step that began after some entry may go on.
func (r *replica) hasTimeToApply(from clustermap.Seq) bool {
	if r.lead != nil {
		return r.share.hasTime()
	}
	whole := r.host.tuning.FlushTime
	stepped := r.host.starved.len() == 0 && r.share.used() >= whole/backupStepDivisor && r.applied > from && r.applied-from >= (r.commit-from)/backlogDivisor
	catchingUp := r.commit-r.applied > handoverBacklog
	return r.share.hasTime() && !stepped && (!catchingUp || r.share.used() <= whole/catchUpDivisor)
}

// startEntry answers the requests whose fate e settles, and begins to apply it.
func (r *replica) startEntry(e *call.Entry, c *call.Call) {
	r.inflight.settleEarlier(e)
	started := runningCall{entry: e, call: c}
	if r.inflight.awaits(e) {
		started.pending = r.inflight.writes.pop()
	}
	r.run(&started)
}

func (r *replica) endEntry(c *runningCall) {
	mayBeMarker := c.call.Kind == call.Tick || c.call.Kind == call.Settings
	r.applied = c.entry.Seq
	r.host.stats.Applied++
	if c.call.Step != nil {
		r.admission.wakeAfter(c.call.Step)
	}
	r.dropNextCall()
	r.window.noteEntryCost(c.ran)
	if c.Request != nil {
		if c.IsChained() {
			r.inflight.releaseChain(c.Request)
		}
		chargeReply(c.Request)
		r.host.answer(c.Request)
	}
	r.admission.retryHeld = r.admission.retryHeld || mayBeMarker
}

func (r *replica) failEntry(c *runningCall) {
	r.giveUpEntry(c)
	r.quarantine() // only until a restart, which may bring a fix
	r.panickedAt = c.entry.Position
}

// giveUpEntry is for an entry that this replica has begun and not applied. Others may have.
func (r *replica) giveUpEntry(c *runningCall) {
	r.dropNextCall()
	if c.inDoubt {
		r.host.finish(c.Request, call.Unknown)
	} else if c.Request != nil {
		r.inflight.giveUp(c.pending)
	}
}

// callIn returns the call of the next entry to apply. It is the same one for as long as the entry waits for data.
func (r *replica) callIn(e *call.Entry) *call.Call {
	if r.nextCall == nil || r.nextCallAt != e.Position {
		r.dropNextCall()
		r.nextCall, r.nextCallAt = r.host.calls.Open(e.Payload), e.Position
	}
	return r.nextCall
}

func (r *replica) dropNextCall() {
	r.host.calls.Release(r.nextCall)
	r.nextCall = nil
}

// nextToApply returns the entry after the applied one, or nil while it is read from the log.
func (r *replica) nextToApply() *call.Entry {
	next := r.applied + 1
	for r.backlog.len() > 0 && r.backlog.front().Seq < next {
		r.backlog.pop()
	}
	if r.backlog.len() > 0 {
		return r.backlog.front()
	}
	if entries := r.tailFrom(next); entries != nil {
		return &entries[0]
	}
	r.requestBacklog()
	return nil
}
