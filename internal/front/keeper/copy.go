package keeper

import (
	"context"
	"sync"
	"sync/atomic"

	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/proto/call"
)

// A Reader is a connection whose reads a copy takes. Each read ends with one call of Answered or Relay, from any goroutine, in the order of the reads.
type Reader interface {
	// Answered is told that a request has its neutral Reply.
	Answered(request *call.Request)
	// Relay must send a request to the primary.
	Relay(request *call.Request)
	// IsDiverted is that of its [copies.Lane].
	IsDiverted() bool
}

// A Read is a request whose Payload is a command for which Find has returned the copy.
type Read struct {
	Request *call.Request
	Reader  Reader
	// IsPull says that it is ZCHANGES, with that Cursor.
	IsPull bool
	Cursor changes.Version
}

// A batch is work for the applier: a pull and the reads that it covers, or without a pull, reads to relay.
type batch struct {
	pull  *changes.Pull
	reads []Read
}

// A Copy is that of one key.
type Copy struct {
	keeper *Keeper
	key    string
	// Number is unlike that of any other copy of its Keeper, and not 0.
	Number uint32
	life   context.Context
	end    context.CancelFunc
	wish   atomic.Pointer[Wish]
	pinned atomic.Bool
	// coldFor counts windows, under the Keeper's mutex.
	coldFor int

	// isFollowing says that pulls are getting through. The applier sets the others.
	isFollowing, hasBeenExact atomic.Bool
	phase                     atomic.Uint32
	charged                   atomic.Int64
	noRoom                    atomic.Pointer[error]

	wakePuller, wakeApplier chan struct{}
	// tasks has what the tender wants done on the applier.
	tasks chan func(*applier)

	mutex    sync.Mutex
	follower copies.Follower[Read]
	// queue keeps all reads in order, whatever becomes of them. Once isClosed, the applier has emptied it for good.
	queue       []batch
	queuedBytes int
	isClosed    bool
	// obstacle is why pulls don't help, if that will last.
	obstacle error
}

func (k *Keeper) startCopy(key string, wish Wish, pinned bool) *Copy {
	c := &Copy{
		keeper: k, key: key, Number: k.made,
		wakePuller: make(chan struct{}, 1), wakeApplier: make(chan struct{}, 1), tasks: make(chan func(*applier)),
	}
	c.life, c.end = context.WithCancel(k.life)
	c.wish.Store(&wish)
	c.pinned.Store(pinned)
	k.running.Go(c.pull)
	k.running.Go(c.apply)
	k.running.Go(c.tend)
	return c
}

func (c *Copy) currentPhase() copies.Phase { return copies.Phase(c.phase.Load()) }

// serves is only advice: what becomes of a read is decided once its pull is back.
func (c *Copy) serves(pulls bool) bool {
	return c.isFollowing.Load() && (pulls || c.currentPhase() == copies.Exact)
}

// Submit takes a read, which arrives with this call (F1). It never waits for long.
func (c *Copy) Submit(read Read) {
	read.Request.Trace.Enter(stages.Confirm)
	now := c.keeper.now()
	c.mutex.Lock()
	if c.isClosed {
		c.mutex.Unlock()
		read.Reader.Relay(read.Request)
		return
	}
	before, _ := c.follower.Due()
	c.follower.Arrive(read, now)
	due, isIdle := c.follower.Due()
	c.mutex.Unlock()
	if isIdle && (due <= now || due < before) { // a timer can be a millisecond late, so reads also tell the time
		wake(c.wakePuller)
	}
}

func wake(sleeper chan struct{}) {
	select {
	case sleeper <- struct{}{}:
	default:
	}
}

// enqueue is for the holder of the mutex.
func (c *Copy) enqueue(pull *changes.Pull, reads []Read) {
	if pull == nil && len(reads) == 0 {
		return
	}
	if c.queue = append(c.queue, batch{pull, reads}); pull != nil {
		c.queuedBytes += len(pull.List)
	}
	wake(c.wakeApplier)
}
