package keeper

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/proto/call"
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
	sent := &sentWrite{copy: c, Command: write}
	write.Client.Sent().add(sent)
	c.outbox = append(c.outbox, letter{caller: c.nextInStream(), write: sent})
}

func (c *Copy) nextInStream() driver.Caller {
	c.turn.Number++
	return c.stream.InTurn(c.turn)
}

// Sent has one connection's latest writes in the stream. It is under the copy's mutex, and the zero Sent is ready.
type Sent struct{ writes []*sentWrite }

func (s *Sent) add(w *sentWrite) {
	if len(s.writes) == cap(s.writes) {
		s.writes = slices.DeleteFunc(s.writes, func(w *sentWrite) bool { return w.stage.Load() == answered })
		s.writes = slices.Grow(s.writes, len(s.writes)) // so that a deep pipeline is not searched for each write
	}
	s.writes = append(s.writes, w)
}

// A sentWrite implements driver.Receiver.
type sentWrite struct {
	copy *Copy
	Command
	stage atomic.Int32
}

// The stages of a sentWrite. Whoever makes it answered tells its client, after which its Request is no longer the copy's.
const (
	inOutbox = iota
	forwarded
	answered
)

func (w *sentWrite) forward(stream driver.Caller) {
	w.Client.Forward(w.Command, stream, w)
	w.stage.CompareAndSwap(inOutbox, forwarded)
}

func (w *sentWrite) Receive(reply driver.Reply, err error) {
	if w.stage.Swap(answered) != answered {
		w.Client.Wrote(w.Command, reply, err)
	}
	c, now := w.copy, w.copy.keeper.now()
	c.mutex.Lock()
	c.follower.Wrote(w.Client.BreaksStream(err), now)
	c.pullAndUnlock(now)
}

var errGivenUp = &driver.UnknownError{Cause: errors.New("its pipeline has timed out")}

// GiveUp is for a client that can wait no longer. Its writes end in doubt, and its reads will be handed back.
// Those writes stay in the stream, since to withdraw one would end the writes and reads of all other clients too.
func (c *Copy) GiveUp(client Client) {
	now := c.keeper.now()
	c.mutex.Lock()
	client.Place().GiveUp(now)
	writes := slices.Clone(client.Sent().writes)
	c.mutex.Unlock()
	for _, w := range writes {
		if w.stage.CompareAndSwap(forwarded, answered) {
			client.Wrote(w.Command, nil, errGivenUp)
		}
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
