package replica

import (
	"errors"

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
		if !r.admission.serveReaders() || !r.hasTimeToApply(from) {
			r.share.yield()
			return
		}
		entries := r.nextToApply()
		if len(entries) == 0 {
			r.requestBacklog()
			return
		}
		if !r.hasOpened(&entries[0]) {
			r.openCalls(entries)
			h.preview()
		}
		if !h.Machine.Prepare(r.id, r.opened.front().Call, r.wake) {
			r.waiting = true
			r.loadAhead()
			return
		}
		if !r.applyRun(entries) {
			var next runningCall
			r.takeEntry(&next, &entries[0])
			r.run(&next)
		}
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

// takeEntry answers the requests whose fate the next entry settles, and makes c that entry's call.
func (r *replica) takeEntry(c *runningCall, e *call.Entry) {
	r.inflight.settleEarlier(e)
	c.entry, c.call, c.Request = e, r.opened.front().Call, nil
	if r.inflight.awaits(e) {
		c.pending = r.inflight.writes.pop()
	}
}

func (r *replica) endEntry(c *runningCall) {
	mayBeMarker := c.call.Kind == call.Tick || c.call.Kind == call.Settings
	r.applied = c.entry.Seq
	r.host.stats.Applied++
	if r.admission.waiters != nil {
		r.admission.wakeTwins(c.call)
	}
	if c.call.Step != nil {
		r.admission.wakeAfter(c.call.Step)
	} else if r.admission.held.locked.len() > 0 && isCommand(c.call) && c.call.IsFenced() {
		r.admission.retry() // it may have locked nothing
	}
	r.admission.endRoaming()
	r.admission.lowerFences(c)
	take := r.noteApplied(c)
	r.noteEntryTime(c)
	r.dropNextCall()
	r.window.noteEntryCost(c.ran)
	if c.Request != nil {
		if c.IsChained() {
			r.inflight.releaseChain(c.Request)
		}
		if chargeReply(c.Request); !r.admission.keepsTake(c.pending, take) {
			r.host.answer(c.Request)
		}
	}
	r.admission.retryHeld = r.admission.retryHeld || mayBeMarker
}

func (r *replica) failEntry(c *runningCall, err error) {
	if errors.Is(err, call.ErrPanicked) {
		r.stopAt(c)
		return
	}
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

// nextToApply returns the committed entries after the applied one, or none if they must be read from the log.
func (r *replica) nextToApply() []call.Entry {
	next := r.applied + 1
	for r.backlog.len() > 0 && r.backlog.front().Seq < next {
		r.backlog.pop()
	}
	entries := r.backlog.items()
	if len(entries) == 0 {
		entries = r.tailFrom(next)
	}
	return entries[:min(len(entries), int(min(r.commit, r.synced)-r.applied))]
}
