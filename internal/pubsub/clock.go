package pubsub

import "time"

// A message goes only to subscriptions that are older than it, so its time must be compared with theirs in another process.
// No clocks need agree for that. Each reply of a hub has the hub's time, which lies between the request and the reply.
// The publisher's relay converts to that clock, and the subscriber's from it. Both round to the latest time possible,
// so a message never seems older than it is, and seems younger by no more than the shortest trip along its way.

const (
	// driftShare allows clocks to run apart by one part in so many.
	driftShare = 2000
	// staleAfter is how long a reading is good for dating messages.
	staleAfter = 2 * time.Second
)

// An instant is a reading of one process's monotonic clock, in nanoseconds.
type instant = time.Duration

// A clock counts from its own start, which is no instant of a message.
type clock struct{ start time.Time }

func newClock() clock { return clock{time.Now().Add(-1)} }

func (c clock) now() instant { return time.Since(c.start) }

// An offset bounds what must be added to a relay's clock to give a hub's.
type offset struct {
	least, most time.Duration
	readAt      instant
	readings    int
}

// note takes the hub's time in the reply to a request. A clock that has jumped, as in a suspended machine, voids the earlier readings.
func (o *offset) note(asked, hubs, answered instant) {
	drift := (answered - o.readAt) / driftShare
	least, most := max(hubs-answered, o.least-drift), min(hubs-asked, o.most+drift)
	if o.readings == 0 || least > most {
		least, most = hubs-answered, hubs-asked
	}
	*o = offset{least, most, answered, o.readings + 1}
}

// isFresh wants two readings, since the first includes the time that it took to connect.
func (o *offset) isFresh(now instant) bool { return o.readings > 1 && now-o.readAt < staleAfter }

func (o *offset) toHub(s stamp) stamp {
	s.at, s.slack = s.at+o.most, s.slack+o.most-o.least
	return s
}

func (o *offset) fromHub(s stamp) stamp {
	s.at, s.slack = s.at-o.least, s.slack+o.most-o.least
	return s
}
