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

// A Client is one connection's side of a copy. Each of its commands ends with one call of Answered, HandBack or Wrote, from any goroutine.
type Client interface {
	// Answered is told that a read has its neutral Reply. Config.Finish is given it soon after.
	Answered(read Command)
	// HandBack must send a command to the primary.
	HandBack(command Command)
	// Forward must send a write with a Caller.
	Forward(write Command, stream driver.Caller, done driver.Receiver)
	// Wrote takes its outcome, and BreaksStream reports whether the driver gives up the rest of a stream at such a one.
	Wrote(write Command, reply driver.Reply, err error)
	BreaksStream(err error) bool
	// Sent returns the same each time.
	Sent() *Sent
	// IsDiverted and Place are those of its [copies.Lane].
	IsDiverted(seat copies.Seat) bool
	Place() *copies.Place
	// Link returns the client that sends its other commands. A pull that goes with those needs no packets of its own.
	Link() *driver.Client
}

// A Command is a request whose Payload is a read for which Find has returned the copy, or an update of its key under a request ID.
type Command struct {
	Request *call.Request
	Client  Client
	Seat    copies.Seat
	// Sender and Note are the client's own.
	Sender string
	Note   any
	// Pull is set if it is ZCHANGES.
	Pull *changes.Cursor
	// Page is set if it is a ZPAGE for which FindSource has returned the copy.
	Page *changes.PageRequest
}

type batch = copies.Batch[Command]

// A Copy is that of one key.
type Copy struct {
	keeper *Keeper
	Key    string
	// Number is unlike that of any other copy of its Keeper, and not 0.
	Number uint32
	life   context.Context
	end    context.CancelFunc
	wish   atomic.Pointer[Wish]
	pinned atomic.Bool
	// coldFor counts windows, under the Keeper's mutex.
	coldFor int

	// isFollowing says that pulls are getting through. The applier sets the others.
	isFollowing, hasBeenExact, isSure atomic.Bool
	phase                             atomic.Uint32
	charged, members                  atomic.Int64
	noRoom                            atomic.Pointer[error]

	wakeApplier chan struct{}
	// tasks has what the tender wants done on the applier.
	tasks chan func(*applier)

	mutex    sync.Mutex
	follower copies.Follower[Command]
	puller
	writer
	// queue keeps all reads in order, whatever becomes of them. Once isClosed, the applier has emptied it for good.
	queue       []batch
	queuedBytes int
	isClosed    bool
	// pages has the requests of another copy's fill. They wait for no pull, since each page says its version.
	pages []Command
	// obstacle is why pulls don't help, if that will last.
	obstacle error
}

func (k *Keeper) startCopy(key string, wish Wish, pinned bool) *Copy {
	c := &Copy{
		keeper: k, Key: key, Number: k.made,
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

// Submit takes a read, which arrives with this call (F1), or a write. It never waits for long.
func (c *Copy) Submit(command Command) {
	now := c.keeper.now()
	c.mutex.Lock()
	switch isWrite := command.Seat.Kind == copies.Write; {
	case c.isClosed, isWrite && (!c.takesWrites(now) || command.Client.IsDiverted(command.Seat)):
		command.Client.HandBack(command)
	case isWrite:
		c.write(command, now)
	case command.Page != nil:
		c.pages = append(c.pages, command)
		wake(c.wakeApplier)
	default:
		command.Request.Trace.Enter(stages.Confirm)
		c.follower.Arrive(command, command.Client.Place(), !c.hasLeft.Load(), now)
		if !c.follower.IsPulling() { // replies on two links would not keep their order
			c.primary = command.Client.Link()
		}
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
func (c *Copy) enqueue(work []batch) {
	for _, b := range work {
		if b.Pull != nil {
			c.queuedBytes += len(b.Pull.List)
		}
		if isSetback(b) {
			c.setbacks++
		}
	}
	if c.queue = append(c.queue, work...); len(work) > 0 {
		wake(c.wakeApplier)
	}
}

// isSetback reports whether a batch hands reads back, or is bound to.
func isSetback(b batch) bool { return b.Pull == nil || b.Pull.Kind == changes.Lost }
