package keeper

import (
	"context"
	"sync"
	"sync/atomic"

	"lanternfall.example/tallow/internal/base/stages"
	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/proto/call"
)

// A Reader is a connection whose reads a copy takes. Each read ends with one call of Answered or Relay, from any goroutine, in the order of the reads.
type Reader interface {
	// Answered is told that a request has its neutral Reply. Config.Finish is given it soon after.
	Answered()
	// Relay must send a request to the primary.
	Relay(request *call.Request)
	// IsDiverted is that of its [copies.Lane].
	IsDiverted() bool
	// Link returns the client that sends its writes. A pull that goes with those needs no packets of its own.
	Link() *driver.Client
}

// A Read is a request whose Payload is a command for which Find has returned the copy.
type Read struct {
	Request *call.Request
	Reader  Reader
	// IsPull says that it is ZCHANGES, with that Cursor.
	IsPull bool
	Cursor changes.Cursor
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

	wakeApplier chan struct{}
	// tasks has what the tender wants done on the applier.
	tasks chan func(*applier)

	mutex    sync.Mutex
	follower copies.Follower[Read]
	puller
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
		wakeApplier: make(chan struct{}, 1), tasks: make(chan func(*applier)),
	}
	c.life, c.end = context.WithCancel(k.life)
	c.wish.Store(&wish)
	c.pinned.Store(pinned)
	c.startPulling()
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
	if c.follower.Arrive(read, now); !c.hasLeft.Load() {
		c.follower.NoteUnsent()
	}
	if c.follower.UnderWay() == 0 { // replies on two links would not keep their order
		c.primary = read.Reader.Link()
	}
	c.pullAndUnlock(now)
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
