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
	// outbox has what is to be sent. isSending says that some goroutine is doing so. Only one may, so that all keeps its order.
	outbox, spareOutbox []letter
	isSending           bool
	// presentAt is when a reply last had all the changes. A copy that has been behind for as long as a read would wait takes none.
	// It keeps its members, and spends its time on catching up.
	presentAt time.Duration
	// timer fires at wakeAt, unless that is zero.
	timer  *time.Timer
	wakeAt time.Duration

	// source is nil unless it is connected, and awaited has the pulls that it has yet to answer.
	source                     *link
	awaited                    []changes.Ticket
	isDialing                  bool
	dialAt                     time.Duration
	complaints, markComplaints rate.Sometimes
	scratch                    changes.List
	work                       []batch
}

// A letter is a write, or else a pull. That goes to source if there is one.
type letter struct {
	caller driver.Caller
	write  *sentWrite
	cursor changes.Cursor
	isMark bool
	source *link
}

func (c *Copy) startPulling() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.follower.Chain, c.primary, c.hasLeft = rand.Uint32(), c.keeper.cluster, new(atomic.Bool)
	c.complaints.Interval, c.markComplaints.Interval = time.Minute, time.Minute
	c.timer = time.AfterFunc(0, func() {
		c.mutex.Lock()
		c.wakeAt = 0
		c.pullAndUnlock(c.keeper.now())
	})
}

// pullAndUnlock ends every change to the follower. A timer can be a millisecond late, so each read and reply also tells the time.
func (c *Copy) pullAndUnlock(now time.Duration) {
	defer c.mutex.Unlock()
	for !c.isSending {
		switch due, isWanted := c.follower.Due(now); {
		case !isWanted || c.isClosed || c.queuedBytes > mostQueuedBytes:
		case due <= now:
			c.post(c.follower.Pull(now))
		case c.wakeAt == 0 || due < c.wakeAt:
			c.wakeAt = due
			c.timer.Reset(due - now)
		}
		letters := c.outbox
		if len(letters) == 0 {
			return
		}
		c.outbox, c.isSending = c.spareOutbox, true
		c.mutex.Unlock() // the driver may run any callback
		for i := range letters {
			c.send(&letters[i])
		}
		c.mutex.Lock()
		c.spareOutbox, c.isSending = slices.Delete(letters, 0, len(letters)), false
	}
}

func (c *Copy) post(cursor changes.Cursor, isMark bool) {
	pull := letter{cursor: cursor, isMark: isMark}
	switch c.hasLeft = new(atomic.Bool); {
	case isMark:
		pull.caller = c.nextInStream().NoteLeaving(c.hasLeft)
	case c.source != nil:
		pull.source, c.awaited = c.source, append(c.awaited, cursor.Ticket)
		c.hasLeft.Store(true)
	default:
		pull.caller = c.primary.NoteLeaving(c.hasLeft)
	}
	c.outbox = append(c.outbox, pull)
}

func (c *Copy) send(l *letter) {
	if l.write != nil {
		l.write.forward(l.caller)
		return
	}
	cursor := l.cursor
	version, ticket := strconv.FormatUint(cursor.Version, 10), strconv.FormatUint(uint64(cursor.Ticket), 10)
	done := driver.Callback(func(reply driver.Reply, err error) { c.takeFromPrimary(cursor.Ticket, reply, err) })
	switch {
	case l.isMark:
		c.keeper.counts.marks.Add(1)
		l.caller.SendMark(done, c.Key, version, ticket)
	case l.source != nil: // so few bytes are under way that this does not wait, and the reader meets any error too
		_, _ = l.source.socket.Write(resp.AppendCommand(nil, command.ZChanges.Name, c.Key, version, ticket))
	default:
		l.caller.Send(context.Background(), done, command.ZChanges.Name, c.Key, version, ticket)
	}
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
		c.fail(ticket, err, now)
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
			c.keeper.config.Logger.Warn("a copy's source fails, so it pulls from the primary", "key", c.Key, "source", address, "error", err)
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
	c.keeper.counts.pulls.Add(1)
	c.keeper.counts.pulledBytes.Add(int64(len(pull.List)))
	if pull.Kind != changes.Partial {
		c.presentAt = now
	}
	work := c.follower.Receive(ticket, pull, now, c.work)
	for i, b := range work {
		work[i].Reads = slices.DeleteFunc(b.Reads, func(read Command) bool {
			isPull := read.Pull != nil && b.Pull != nil && !read.Client.IsDiverted(read.Seat)
			if read.Request.Trace.Enter(stages.Apply); isPull {
				c.answerPull(read)
			}
			return isPull
		})
	}
	if c.isClosed || len(work) == 0 {
		return
	}
	c.enqueue(work)
	c.work = slices.Delete(work, 0, len(work))
	if isSound := c.follower.IsSound(); !isSound {
		c.isFollowing.Store(false)
		c.obstacle = ErrNoSortedSet
	} else {
		c.obstacle = nil
		c.isFollowing.Store(now-c.presentAt < copies.Patience)
	}
}

func (c *Copy) fail(ticket changes.Ticket, err error, now time.Duration) {
	if c.enqueue(c.follower.Fail(ticket, now, nil)); c.follower.IsSound() {
		c.markComplaints.Do(func() {
			c.keeper.config.Logger.Info("updates wait for their connections' reads for a while", "key", c.Key, "reason", err)
		})
		return
	}
	c.isFollowing.Store(false)
	if reply, isReply := errors.AsType[driver.Error](err); isReply && command.Error(reply).Refusal() == command.NotRefused {
		c.obstacle = reply // as for the gateway's permissions, or the cluster's level
	}
}

// answerPull follows F6. Such a pull needs no members, so it doesn't wait for the applier.
func (c *Copy) answerPull(read Command) {
	pull := c.follower.Answer(c.scratch, *read.Pull)
	var room [64]byte
	c.scratch = pull.List
	c.keeper.counts.servedPulls.Add(1)
	c.keeper.answerWith(read, pull.AppendHead(room[:0]), pull.List)
}
