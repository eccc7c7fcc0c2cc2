package keeper

import (
	"math"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// A writer is the part of a Copy that sends its connections' updates, in one stream with its marks (F9). It is under the mutex.
type writer struct {
	// All of stream's requests follow the first, so none is sent once any has been given up.
	// An overload only slows it, since a break sends reads to the primary. The gateway refuses new updates meanwhile.
	stream driver.Caller
	turn   call.Turn
	// setbacks counts the batches of that kind which the applier has not done yet.
	setbacks int
	// isLeaving says that the members are to go, as soon as no read depends on them. So is the copy itself if isDropped.
	isLeaving, isDropped bool
}

// TakesWrites is only advice, as Submit may yet hand one back.
func (c *Copy) TakesWrites() bool {
	now := c.keeper.now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.takesWrites(now)
}

// takesWrites is false for a copy with a source, since a mark brings its changes from the primary.
func (c *Copy) takesWrites(now time.Duration) bool {
	const surelyRinged = 1024 // members, which are too many to be pulled whole
	isSure := c.isSure.Load() && c.isFollowing.Load() && c.setbacks == 0 && !c.isLeaving && !c.isDropped
	return isSure && c.source == nil && c.follower.State().Members >= surelyRinged && c.follower.TakesWrites(now)
}

func (c *Copy) write(write Command, now time.Duration) {
	isFirst, mark, hasMark := c.follower.Write(write.Client.Place(), now)
	if isFirst {
		c.stream, c.turn = write.Client.Link().Stream().ForMany(), call.Turn{Refusals: new(call.Refusals), Since: 1, Patient: true}
	}
	if hasMark {
		c.post(mark, true)
	}
	c.outbox = append(c.outbox, letter{caller: c.nextInStream(), write: &sentWrite{c, write}})
}

func (c *Copy) nextInStream() driver.Caller {
	c.turn.Number++
	return c.stream.InTurn(c.turn)
}

// A sentWrite implements driver.Receiver.
type sentWrite struct {
	copy *Copy
	Command
}

func (w *sentWrite) Receive(reply driver.Reply, err error) {
	c, hasFailed := w.copy, w.Client.Wrote(w.Command, reply, err)
	now := c.keeper.now()
	c.mutex.Lock()
	c.follower.Wrote(hasFailed, now)
	c.pullAndUnlock(now)
}

// Expire ends the time of all that is in the stream, for a client that can wait no longer.
func (c *Copy) Expire() {
	c.mutex.Lock()
	stream, hasPromised := c.stream, c.follower.HasPromised()
	c.mutex.Unlock()
	if hasPromised {
		stream.ExpireTurns(clustermap.SlotOf(c.Key), math.MaxUint64)
	}
}

// drop ends the copy, at once unless a write has passed one of its reads.
func (c *Copy) drop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDropped = true; !c.follower.HasPromised() {
		c.end()
	}
}
