package serve

import (
	"errors"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file applies committed entries, at every replica alike. At the primary, applying an entry also makes the reply of
// the request that proposed it.

// A backup that is catching up, as after a snapshot, gets this fraction of each Flush.
// The rest is for partitions with clients waiting.
const catchUpDivisor = 4

// A backup applies in short steps, since reads and commits wait for its answers meanwhile. A step
// takes this fraction of a Flush, or more if that is needed to clear a fraction of the backlog.
// On a saturated core short steps would shorten no Flush, and only leave the backups behind.
const (
	backupStepDivisor = 16
	backlogDivisor    = 8
)

// apply runs committed entries in order, until there are none, one must wait, or the partition has had its time.
func (r *partition) apply() {
	h := r.host
	for from := r.Applied(); r.running == nil && !r.waiting && r.CanApply(); {
		if !r.admission.serveReaders() || !r.hasTimeToApply(from) {
			r.share.yield()
			return
		}
		entries := r.Committed()
		if len(entries) == 0 {
			r.RequestBacklog()
			return
		}
		if !r.hasOpened(&entries[0]) {
			r.openCalls(entries)
			h.preview()
		}
		if !h.Machine.Prepare(r.id, r.opened.Front().Call, r.wake) {
			r.waiting = true
			r.loadAhead()
			return
		}
		if !r.applyBundle(entries) {
			var next runningCall
			r.takeEntry(&next, &entries[0])
			r.run(&next)
		}
	}
}

// hasTimeToApply reports whether a step that began after some entry may go on.
func (r *partition) hasTimeToApply(from clustermap.Seq) bool {
	if r.lead != nil {
		return r.share.hasTime()
	}
	whole := r.host.tuning.FlushTime
	stepped := r.host.starved.Len() == 0 && r.share.used() >= whole/backupStepDivisor && r.Applied() > from && r.Applied()-from >= (r.Commit()-from)/backlogDivisor
	catchingUp := r.FarBehind()
	return r.share.hasTime() && !stepped && (!catchingUp || r.share.used() <= whole/catchUpDivisor)
}

// takeEntry makes c the next entry's call, with the request that waits for it if there is one. It first ends the earlier
// requests whose fate that entry's commit has shown.
func (r *partition) takeEntry(c *runningCall, e *call.Entry) {
	r.inflight.settleEarlier(e)
	c.entry, c.call, c.Request = e, r.opened.Front().Call, nil
	if r.inflight.awaits(e) {
		c.pending = r.inflight.writes.Pop()
	}
}

// endEntry counts an entry as applied, wakes what has waited for it, and answers its request.
func (r *partition) endEntry(c *runningCall) {
	mayBeMarker := c.call.Kind == call.Tick || c.call.Kind == call.Settings
	r.MarkApplied(c.entry.Seq, c.took())
	if r.admission.waiters != nil {
		r.admission.wakeTwins(c)
	}
	if c.call.Kind == call.Places {
		r.admission.inheritPlaces(c.entry, c.call.Payload)
	}
	if c.call.Step != nil {
		r.admission.wakeAfter(c.call.Step)
	} else if r.admission.held.locked.Len() > 0 && isCommand(c.call) && c.call.IsFenced() {
		r.admission.retry() // it may have locked nothing
	}
	r.admission.endPatternReads()
	r.admission.lowerFences(c)
	take := r.noteApplied(c)
	r.noteEntryTime(c)
	r.dropNextCall()
	r.window.noteEntryCost(c.ran)
	if c.Request != nil {
		if c.IsChained() {
			r.inflight.releaseChain(c.Request)
		}
		if chargeReply(c.Request); !r.admission.keepsPop(c.pending, take) {
			r.host.answer(c.Request)
		}
	}
	r.admission.retryHeld = r.admission.retryHeld || mayBeMarker
}

func (r *partition) failEntry(c *runningCall, err error) {
	if errors.Is(err, call.ErrPanicked) {
		r.stopAt(c)
		return
	}
	r.giveUpEntry(c)
	r.FailAt(c.entry.Position)
}

// giveUpEntry ends the request of an entry that this replica has begun and will not apply. Other replicas may have
// applied it.
func (r *partition) giveUpEntry(c *runningCall) {
	r.dropNextCall()
	if c.inDoubt {
		r.host.finish(c.Request, call.Unknown)
	} else if c.Request != nil {
		r.inflight.giveUp(c.pending)
	}
}

// stopAt stops before an entry that has panicked. Its request ends in doubt, since another replica may yet run it (P1).
func (r *partition) stopAt(c *runningCall) {
	if broken.Rule("P1 a replica passes over an entry that panics") {
		_, _ = r.host.Machine.Apply(r.id, c.entry, r.host.calls.Open(nil), nil, r.share.slice())
		r.endEntry(c)
		return
	}
	r.giveUpEntry(c)
	r.StopBefore(c.entry.Position)
}
