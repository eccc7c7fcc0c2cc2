package keeper

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	// sourceSilence is how long a source may take over a pull. The primary is then asked, with time left within the reads' patience.
	sourceSilence = copies.Patience / 2
	// sourceRest is how long a source that has failed is left alone.
	sourceRest = 2 * time.Second
	// mostQueuedBytes take the applier about 0.2 s. Beyond them the changes wait in the source's ring.
	mostQueuedBytes = 4 << 20
)

// A puller is the part of a Copy that sends pulls and takes their replies, under its mutex.
type puller struct {
	// primary sends the pulls while there is no source.
	primary *driver.Client
	// hasLeft is about the latest pull.
	hasLeft *atomic.Bool
	// isSending says that some goroutine is sending a pull, without the mutex. Only one may, so that pulls keep their order.
	isSending bool
	// timer fires at wakeAt, unless that is zero.
	timer  *time.Timer
	wakeAt time.Duration

	// source is nil unless it is connected, and awaited has the pulls that it has yet to answer.
	source     *link
	awaited    []changes.Ticket
	isDialing  bool
	dialAt     time.Duration
	complaints rate.Sometimes
	scratch    changes.List
}

func (c *Copy) startPulling() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.follower.Chain, c.primary, c.hasLeft = rand.Uint32(), c.keeper.cluster, new(atomic.Bool)
	c.complaints.Interval = time.Minute
	c.timer = time.AfterFunc(0, func() {
		c.mutex.Lock()
		c.wakeAt = 0
		c.pullAndUnlock(c.keeper.now())
	})
}

// pullAndUnlock ends every change to the follower. A timer can be a millisecond late, so each read and reply also tells the time.
func (c *Copy) pullAndUnlock(now time.Duration) {
	defer c.mutex.Unlock()
	for !c.isSending && !c.isClosed && c.queuedBytes <= mostQueuedBytes {
		switch due, isWanted := c.follower.Due(); {
		case isWanted && due <= now:
			c.send(c.follower.Pull(now))
			continue
		case isWanted && (c.wakeAt == 0 || due < c.wakeAt):
			c.wakeAt = due
			c.timer.Reset(due - now)
		}
		return
	}
}

// send lets go of the mutex meanwhile, since the driver may run any callback.
func (c *Copy) send(cursor changes.Cursor) {
	source, primary, hasLeft := c.source, c.primary, new(atomic.Bool)
	if c.isSending, c.hasLeft = true, hasLeft; source != nil {
		c.awaited = append(c.awaited, cursor.Ticket)
		hasLeft.Store(true)
	}
	c.mutex.Unlock()
	version, ticket := strconv.FormatUint(cursor.Version, 10), strconv.FormatUint(uint64(cursor.Ticket), 10)
	if source != nil { // so few bytes are under way that this does not wait, and the reader meets any error too
		_, _ = source.socket.Write(resp.AppendCommand(nil, command.ZChanges.Name, c.key, version, ticket))
	} else {
		done := func(reply driver.Reply, err error) { c.takeFromPrimary(cursor.Ticket, reply, err) }
		primary.NoteLeaving(hasLeft).Send(context.Background(), driver.Callback(done), command.ZChanges.Name, c.key, version, ticket)
	}
	c.mutex.Lock()
	c.isSending = false
}

func parsePull(reply driver.Reply, err error) (pull changes.Pull, _ error) {
	if err != nil {
		return pull, err
	}
	encoded, err := reply.Clone().Bytes()
	if err != nil {
		return pull, err
	}
	return changes.ParsePull(encoded)
}

func (c *Copy) takeFromPrimary(ticket changes.Ticket, reply driver.Reply, err error) {
	pull, err := parsePull(reply, err)
	now := c.keeper.now()
	c.mutex.Lock()
	if err == nil {
		c.receive(ticket, &pull, now)
	} else {
		c.fail(ticket, err)
	}
	c.pullAndUnlock(now)
}

// reviewSource connects to the wish's source, or leaves one that is silent or no longer wanted. No pull waits for a connection to be made.
func (c *Copy) reviewSource(now time.Duration) {
	switch address := c.wish.Load().Source; {
	case c.source != nil && (c.source.address != address || len(c.awaited) > 0 && c.follower.Waited(now) >= sourceSilence):
		c.source.close()
	case c.source == nil && !c.isDialing && address != "" && now >= c.dialAt:
		c.isDialing = true
		c.keeper.running.Go(func() { c.follow(address) })
	}
}

// follow takes a source's replies for as long as that works.
func (c *Copy) follow(address string) {
	source, err := c.dial(address, greetSource)
	if err == nil {
		defer source.close()
		err = source.socket.SetDeadline(time.Time{})
		c.mutex.Lock()
		c.source = source
		c.mutex.Unlock()
	}
	for err == nil {
		err = c.takeFromSource(source)
	}
	now := c.keeper.now()
	c.mutex.Lock()
	for _, ticket := range c.awaited {
		c.follower.Abandon(ticket)
	}
	c.source, c.awaited, c.isDialing = nil, nil, false
	if c.life.Err() == nil && c.wish.Load().Source == address {
		c.dialAt = now + sourceRest
		c.complaints.Do(func() {
			c.keeper.config.Logger.Warn("a copy's source fails, so it pulls from the primary", "key", c.key, "source", address, "error", err)
		})
	}
	c.pullAndUnlock(now)
}

func (c *Copy) takeFromSource(source *link) error {
	pull, err := parsePull(source.read())
	now := c.keeper.now()
	c.mutex.Lock()
	defer c.pullAndUnlock(now)
	if err == nil && len(c.awaited) > 0 {
		c.receive(c.awaited[0], &pull, now)
		c.awaited = c.awaited[1:]
	}
	return err
}

// ErrNoSortedSet is the obstacle to a copy of any other key.
var ErrNoSortedSet = errors.New("the key holds another type of value")

func (c *Copy) receive(ticket changes.Ticket, pull *changes.Pull, now time.Duration) {
	if c.isClosed {
		return
	}
	c.keeper.counts.pulls.Add(1)
	c.keeper.counts.pulledBytes.Add(int64(len(pull.List)))
	reads, accepted := c.follower.Receive(ticket, pull, now, nil)
	if !accepted {
		return
	}
	c.enqueue(pull, slices.DeleteFunc(reads, func(read Read) bool {
		if read.Request.Trace.Enter(stages.Apply); read.IsPull {
			c.answerPull(read)
		}
		return read.IsPull
	}))
	if isSound := c.follower.IsSound(); !isSound {
		c.isFollowing.Store(false)
		c.obstacle = ErrNoSortedSet
	} else if !c.isFollowing.Swap(true) {
		c.obstacle = nil
	}
}

func (c *Copy) fail(ticket changes.Ticket, err error) {
	reads, counts := c.follower.Fail(ticket, nil)
	if !counts {
		return
	}
	c.isFollowing.Store(false)
	c.enqueue(nil, reads)
	if reply, isReply := errors.AsType[driver.Error](err); isReply && command.Error(reply).Refusal() == command.NotRefused {
		c.obstacle = reply // as for the gateway's permissions, or the cluster's level
	}
}

// answerPull follows F6. Such a pull needs no members, so it doesn't wait for the applier.
func (c *Copy) answerPull(read Read) {
	pull, reply := c.follower.Answer(c.scratch, read.Cursor), &read.Request.Reply
	var room [64]byte
	head := pull.AppendHead(room[:0])
	reply.Body, c.scratch = append(append(resp.StartBulk(reply.Body, len(head)+len(pull.List)), head...), pull.List...), pull.List
	c.keeper.counts.servedPulls.Add(1)
	read.Request.Outcome = call.Done
	read.Reader.Answered()
	c.keeper.config.Finish([]*call.Request{read.Request})
}
