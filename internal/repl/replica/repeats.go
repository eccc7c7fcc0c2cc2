package replica

import "time"

// A message that has no answer may be lost, or may be queued on a full link. Every partition's repeats
// would keep that link full and put the answers ever further off, so this file rations them.

// mostResends bounds the pause between two questions to a follower, in times Tuning.Resend.
const mostResends = 8

// A backoff spaces a leader's probes and empty appends while a follower answers none. The zero value lets the next one
// go at once.
type backoff struct{ askedAt, pause time.Duration }

// mayAsk reports whether the follower may be asked again now, and if so counts the question.
func (f *follower) mayAsk() bool {
	h, q := f.replica.host, &f.backoff
	if h.now-q.askedAt < q.pause {
		return false
	}
	q.askedAt, q.pause = h.now, min(max(2*q.pause, h.tuning.Resend), mostResends*h.tuning.Resend)
	return true
}

// reportPassed reports whether what was reported at some time is no longer on its way, since the
// controllers have answered that report or a later one.
func (h *Host) reportPassed(at time.Duration) bool { return h.reportEchoed >= at.Milliseconds() }

// mayRepeatReport reports whether something that was reported at some time, to no effect, may be reported again.
func (h *Host) mayRepeatReport(at time.Duration) bool {
	return h.now-at >= h.tuning.Resend && h.reportPassed(at)
}
