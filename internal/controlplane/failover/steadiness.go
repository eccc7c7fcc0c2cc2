package failover

import "time"

// A primary returns unasked only to a node that has long reported without a gap. A controller that waits for its disk
// or a CPU hears nobody, and that says nothing of any node. So gaps are measured in the time during which others were heard.

// listening is a clock that runs only while reports arrive.
type listening struct {
	elapsed time.Duration
	at      time.Time
}

type steadiness struct {
	since time.Time
	// heardAt is by the listening clock.
	heardAt time.Duration
}

// noteSteadiness is called for each report, before w has taken it.
func (d *Director) noteSteadiness(w *nodeWatch) {
	l, s := &d.listening, &w.steadiness
	l.elapsed, l.at = l.elapsed+min(d.now.Sub(l.at), silentAfter/2), d.now
	if !w.reported || l.elapsed-s.heardAt > silentAfter {
		s.since = d.now
	}
	s.heardAt = l.elapsed
}
