package keeper

import (
	"errors"
	"slices"
	"strconv"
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

// A puller is the state of the goroutine that pulls. Only it changes the follower's ring, so it may read that without the mutex.
type puller struct {
	*Copy
	timer *time.Timer
	// source is nil unless it is connected. Dialed brings the outcome of a connection that is being made.
	source     *link
	dialed     chan *link
	dialAt     time.Duration
	complaints rate.Sometimes
	answers    []Read
	scratch    changes.List
}

func (c *Copy) pull() {
	p := &puller{Copy: c, timer: time.NewTimer(0), complaints: rate.Sometimes{Interval: time.Minute}}
	for {
		ticket, cursor, ok := p.awaitDue()
		if !ok {
			return
		}
		fromSource := p.connectSource()
		pull, err := p.fetch(cursor)
		c.mutex.Lock()
		switch {
		case c.isClosed:
		case err == nil:
			p.receive(ticket, &pull)
		case fromSource:
			c.follower.Abandon(ticket)
		default:
			p.fail(ticket, err)
		}
		c.mutex.Unlock()
		p.answerPulls()
	}
}

// awaitDue returns the next pull, or false once the copy has ended.
func (p *puller) awaitDue() (copies.Ticket, changes.Version, bool) {
	for p.life.Err() == nil {
		now := p.keeper.now()
		p.mutex.Lock()
		due, _ := p.follower.Due()
		if p.queuedBytes > mostQueuedBytes {
			due = now + copies.IdleSpacing
		}
		if due <= now {
			ticket, cursor := p.follower.Pull(now)
			p.mutex.Unlock()
			return ticket, cursor, true
		}
		p.mutex.Unlock()
		p.timer.Reset(due - now)
		select {
		case <-p.wakePuller:
		case <-p.timer.C:
		case <-p.life.Done():
		}
	}
	return 0, 0, false
}

// connectSource reports whether the next pull goes to the wish's source. No pull waits for a connection to be made.
func (p *puller) connectSource() bool {
	select {
	case p.source = <-p.dialed:
		p.dialed, p.dialAt = nil, p.keeper.now()+sourceRest
	default:
	}
	address := p.wish.Load().Source
	if p.source != nil && p.source.address != address {
		p.source.close()
		p.source, p.dialAt = nil, 0
	}
	if p.source == nil && p.dialed == nil && address != "" && p.keeper.now() >= p.dialAt {
		dialed := make(chan *link, 1)
		p.dialed = dialed
		p.keeper.running.Go(func() {
			source, err := p.dial(address, greetSource)
			p.complain(address, err)
			dialed <- source
		})
	}
	return p.source != nil
}

func (p *puller) fetch(cursor changes.Version) (pull changes.Pull, err error) {
	var reply driver.Reply
	if version := strconv.FormatUint(cursor, 10); p.source == nil {
		reply, err = p.keeper.cluster.Do(p.life, command.ZChanges.Name, p.key, version)
	} else {
		p.source.send(command.ZChanges.Name, p.key, version)
		reply, err = p.source.receive(sourceSilence)
		reply = reply.Clone()
	}
	var encoded []byte
	if err == nil {
		encoded, err = reply.Bytes()
	}
	if err == nil {
		pull, err = changes.ParsePull(encoded)
	}
	if err != nil && p.source != nil {
		p.complain(p.source.address, err)
		p.source.close()
		p.source, p.dialAt = nil, p.keeper.now()+sourceRest
	}
	return pull, err
}

// complain is for any goroutine.
func (p *puller) complain(source string, err error) {
	if err != nil && p.life.Err() == nil {
		p.complaints.Do(func() {
			p.keeper.config.Logger.Warn("a copy's source fails, so it pulls from the primary", "key", p.key, "source", source, "error", err)
		})
	}
}

// ErrNoSortedSet is the obstacle to a copy of any other key.
var ErrNoSortedSet = errors.New("the key holds another type of value")

// receive and fail are for the holder of the mutex.
func (p *puller) receive(ticket copies.Ticket, pull *changes.Pull) {
	p.keeper.counts.pulls.Add(1)
	p.keeper.counts.pulledBytes.Add(int64(len(pull.List)))
	reads, accepted := p.follower.Receive(ticket, pull, nil)
	if !accepted {
		return
	}
	p.enqueue(pull, slices.DeleteFunc(reads, func(read Read) bool {
		if read.Request.Trace.Enter(stages.Apply); read.IsPull {
			p.answers = append(p.answers, read)
		}
		return read.IsPull
	}))
	if isSound := p.follower.IsSound(); !isSound {
		p.isFollowing.Store(false)
		p.obstacle = ErrNoSortedSet
	} else if !p.isFollowing.Swap(true) {
		p.obstacle = nil
	}
}

func (p *puller) fail(ticket copies.Ticket, err error) {
	p.isFollowing.Store(false)
	p.enqueue(nil, p.follower.Fail(ticket, nil))
	if reply, isReply := errors.AsType[driver.Error](err); isReply && command.Error(reply).Refusal() == command.NotRefused {
		p.obstacle = reply // as for the gateway's permissions, or the cluster's level
	}
}

// answerPulls follows F6. Those pulls need no members, so they don't wait for the applier.
func (p *puller) answerPulls() {
	for _, read := range p.answers {
		pull, reply := p.follower.Answer(p.scratch, read.Cursor), &read.Request.Reply
		var room [64]byte
		head := pull.AppendHead(room[:0])
		reply.Body, p.scratch = append(append(resp.StartBulk(reply.Body, len(head)+len(pull.List)), head...), pull.List...), pull.List
		p.keeper.counts.servedPulls.Add(1)
		read.Reader.Answered(read.Request)
	}
	p.answers = slices.Delete(p.answers, 0, len(p.answers))
}
