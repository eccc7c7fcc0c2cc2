package serve

import (
	"time"

	"lanternfall.example/tallow/internal/proto/call"
)

// A call that does not end in one slice of time stays with its partition, and has that to itself. New requests are held
// meanwhile, outside the log, where they can still be refused and take no memory from other partitions.

// A runningCall is an entry or a read that the Machine has begun.
type runningCall struct {
	entry *call.Entry // nil for a read
	call  *call.Call
	// pending has the request that waits for the call, if any. It is in no queue, so no deadline ends it.
	pending
	now    int64 // the time at which a read began
	ran    time.Duration
	keptAt time.Duration // the Host's time at its first pause
	// pausedFor is the time from then to its latest slice. It covers work off the core, which ran does not.
	pausedFor time.Duration
	waiting   bool // for Slice.Wake
	// inDoubt says that a write behind its request has been given up, and may yet take effect.
	inDoubt bool
}

// run gives a call one slice, and ends it or keeps it. It reports whether the call has ended.
func (r *partition) run(c *runningCall) (ended bool) {
	h := r.host
	var progress call.Progress
	var err error
	if c.entry != nil {
		progress, err = h.Machine.Apply(r.id, c.entry, c.call, c.reply(), r.share.slice())
	} else {
		progress = h.Machine.Read(r.id, c.call, c.now, c.reply(), r.share.slice())
	}
	c.ran += r.share.spend()
	r.noteRan(c)
	if progress.Unfinished() {
		r.keep(c, progress)
		return false
	}
	atOnce := r.running == nil
	r.running = nil
	if err == nil && c.Request != nil && c.Reply.Inquiry != nil && (c.entry != nil || r.lead != nil) {
		r.admission.inquire(c, progress)
	}
	if err == nil && c.Request != nil && c.entry != nil {
		r.admission.noteConduct(c)
	}
	switch {
	case err != nil:
		r.failEntry(c, err)
	case progress == call.OverGrant:
		r.admission.restartOverGrant(c)
	case progress == call.Stopped:
		r.admission.restartBehindRefusal(c)
	case c.entry == nil && r.lead == nil:
		r.endBackupRead(c.pending, progress)
	case progress == call.Locked:
		r.admission.holdLockedRead(c, atOnce)
	case c.entry != nil:
		r.endEntry(c)
	default:
		r.admission.endRead(c.pending, progress)
	}
	return true
}

// noteRan brings pausedFor and Request.Ran up to date.
func (r *partition) noteRan(c *runningCall) {
	if c == r.running {
		c.pausedFor = r.host.now - c.keptAt
	}
	if c.Request != nil {
		c.Ran = c.took()
	}
}

func (c *runningCall) took() time.Duration { return max(c.ran, c.pausedFor) }

func (c *runningCall) reply() *call.Reply {
	if c.Request == nil {
		return nil
	}
	return c.BeginReply()
}

// keep makes an unfinished call the running one, so that later steps give it more slices.
func (r *partition) keep(c *runningCall, progress call.Progress) {
	if r.running == nil {
		r.running = new(*c)
		r.running.keptAt = r.host.now
		r.Watch()
		if c.entry != nil {
			r.running.entry = new(*c.entry) // the original may be moved or trimmed
			r.AnnounceCommit()
		}
	}
	r.running.waiting = progress == call.Waiting
	if !r.running.waiting {
		r.share.yield()
	}
}

// wakeRunning is the Slice.Wake of all the replica's calls.
func (r *partition) wakeRunning() {
	r.running.waiting = false
	r.Touch()
}

// resumeRunning gives the unfinished call another slice, if it can use one and there is time.
func (r *partition) resumeRunning() {
	c, period := r.running, &r.host.period
	if c.waiting {
		return
	}
	ran := c.ran
	long := ran >= r.host.tuning.Slice
	if !r.share.hasTime() || long && period.leftForLong <= 0 {
		r.share.yield()
		return
	}
	c.arrived = r.host.now // a read's wait for its confirmation starts when it ends
	ended := r.run(c)
	if long {
		period.leftForLong -= c.ran - ran
	}
	r.admission.retryHeld = r.admission.retryHeld || ended
}

// cancelRunning takes back the unfinished call. A read is held again, ahead of its connection's later requests.
func (r *partition) cancelRunning() {
	c := r.running
	if c == nil {
		return
	}
	r.host.Machine.Cancel(r.id)
	r.noteRan(c)
	r.running = nil
	if c.entry == nil {
		r.admission.holdFirst(c.pending)
	} else {
		r.giveUpEntry(c)
	}
	r.admission.retry()
}

// cancelRunningRead is for a read that can no longer be confirmed, or that nobody waits for.
func (r *partition) cancelRunningRead() {
	if r.running != nil && r.running.entry == nil {
		r.cancelRunning()
	}
}
