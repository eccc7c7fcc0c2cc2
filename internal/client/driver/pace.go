package driver

import "time"

const (
	// A spell of trouble is over after calmAfter without a question.
	calmAfter = time.Second
	// slowestPace is the most that a long spell puts between two questions.
	slowestPace = 400 * time.Millisecond
)

// A pacer spaces the questions that a client asks on its own account, by a quarter of the time
// that it has been asking. A failover is over before that matters. In an overload, where everything
// looks quiet and routes keep changing, thousands of clients would otherwise ask as much as they request.
type pacer struct{ began, last instant }

// due returns the earliest time for the next question.
func (p *pacer) due() instant { return p.last + min((p.last-p.began)/4, slowestPace) }

func (p *pacer) asked(now instant) {
	if p.last == 0 || now-p.last > calmAfter {
		p.began = now
	}
	p.last = now
}
