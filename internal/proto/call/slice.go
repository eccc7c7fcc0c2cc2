package call

import "time"

// Slice is one stretch of the core's time, given to a call.
type Slice struct {
	// Time is how long the call may run before it pauses.
	Time time.Duration
	// Wake is called on the core, in a later turn, when a call that was left Waiting can go on.
	Wake func()
	// Used is set to how long the call ran.
	Used time.Duration
}

// Progress says where a call stands at the end of a Slice.
type Progress uint8

const (
	// Finished means that the call has ended, and its reply is complete.
	Finished Progress = iota
	// Paused means that the call has used its Slice, and can go on at any time.
	Paused
	// Waiting means that the call needs the disk or a background job, and can go on after Wake.
	Waiting
	// NeedsLog means that a read has ended without a reply, and must go through the log.
	NeedsLog
	// OverGrant means that a write's entry has been applied without effect or reply, for want of a larger
	// disk grant or an answer, or because it met a lock. So will the writes behind it be, up to the Grant of the next that is admitted.
	OverGrant
	// Stopped means that an entry has ended with a refusal as its reply, and that the writes behind it are skipped as after OverGrant.
	Stopped
	// Locked means that a read has ended without a reply, since it met a lock. A read or a Prepare that leaves a [Reply.Inquiry] ends so too.
	Locked
)

// Unfinished reports whether the call must be given another Slice, or be cancelled.
func (p Progress) Unfinished() bool { return p == Paused || p == Waiting }
