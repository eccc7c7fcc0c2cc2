package driver

import "time"

// A block across slots sends a step to nearly every node. Sent one by one, each would cost its node a wake-up, a round with
// the backups and a sync. So a client that sends many lets them gather, and leave on a beat that all of the process's clients
// share. The nodes then work in step, and one sync serves each as primary and as backup. Any other request takes the steps along.

const (
	beatTime = time.Millisecond
	// Steps gather while there are busySteps in each countTime. Blocks that take turns at a key, which a wait would slow, make fewer.
	busySteps, countTime = 400, 100 * time.Millisecond
)

// A beat is guarded by Client.mu.
type beat struct {
	steps     int // since countedAt
	countedAt instant
	busyUntil instant
	isDue     bool
}

// countStep reports whether steps are to gather.
func (b *beat) countStep(now instant) (isBusy bool) {
	if b.steps++; b.steps == busySteps {
		if now-b.countedAt < countTime {
			b.busyUntil = now + countTime
		}
		b.steps, b.countedAt = 0, now
	}
	return now < b.busyUntil
}

// awaitsBeat reports whether a request may be left for the next beat, and then sees to it that there is one.
func (c *Client) awaitsBeat(r *request, now instant) bool {
	if !r.isStep || !c.beat.countStep(now) {
		return false
	}
	if !c.beat.isDue {
		c.beat.isDue = true
		c.after(beatTime-now%beatTime, c.sendGathered)
	}
	return true
}

func (c *Client) sendGathered() {
	c.beat.isDue = false
	for _, conn := range c.conns {
		conn.flush()
	}
}
