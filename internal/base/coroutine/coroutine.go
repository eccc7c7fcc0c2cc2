// Package coroutine runs straight-line code in slices of time, on behalf of one goroutine.
package coroutine

import (
	"iter"
	"time"
)

// State says why a coroutine has handed control back.
type State uint8

const (
	// Finished means that its body has returned.
	Finished State = iota
	// Paused means that it has used its slice, and can go on at any time.
	Paused
	// Waiting means that it can go on once it has been woken.
	Waiting
	// detaching means that it is to go on elsewhere. Run reports it as Waiting.
	detaching
)

const (
	// stepTime is about the longest that one step should take.
	stepTime      = time.Microsecond
	usualStepTime = 400 * time.Nanosecond
	// stepsPerCheck spreads the cost of reading the clock.
	stepsPerCheck = 64
	// mostTriedChecks bounds the work that a failed Try has to take back.
	mostTriedChecks = 24
)

// Stopped is the panic that unwinds the body of a stopped coroutine. The body must recover it.
type Stopped struct{}

// A Coroutine runs its body again and again, so that making it is paid for once. A thread
// that is locked to its goroutine may use only the coroutines that were made on it.
type Coroutine struct {
	body  func()
	next  func() (State, bool)
	stop  func()
	yield func(State) bool

	// The slice ends at until, which in a Try is only its length until the first check.
	// The clock is next read when credit steps have been taken.
	until          time.Duration
	credit, refill int
	// wake is nil once the coroutine has been stopped.
	wake func()
	// trying says that the body runs on its caller's stack, and gaveUp that it could not finish there.
	trying, gaveUp bool
	checks         int
	// mostTriedSteps is zero unless LimitTries has set it.
	mostTriedSteps int
	// carry is the body's own, from Detach until Attach.
	carry Carrier
	// away is the running goroutine's own, from then until it has heard of the Attach. That closes it.
	away chan struct{}
}

var origin = time.Now()

func now() time.Duration { return time.Since(origin) }

// New returns a coroutine that has yet to start its body.
func New(body func()) *Coroutine {
	c := &Coroutine{body: body}
	c.next, c.stop = iter.Pull(func(yield func(State) bool) {
		c.yield = yield
		for body(); yield(Finished); {
			body()
		}
	})
	return c
}

// Run starts the body, or lets it go on, for about the given time. With no time at all it takes one step.
// If it returns Waiting, wake is called once there is a point in running it again.
func (c *Coroutine) Run(slice time.Duration, wake func()) (_ State, used time.Duration) {
	began := now()
	c.until, c.wake = began+slice, wake
	c.startCredit(slice)
	state := Waiting
	if c.away == nil {
		state, _ = c.next()
	}
	if state == detaching {
		state = Waiting
		c.sendAway()
	}
	return state, now() - began
}

// Try runs the body on the caller's own stack, which spares two switches. A body that would have to
// pause or wait panics with Stopped instead, and can then be run again from its start.
func (c *Coroutine) Try(slice time.Duration) (finished bool, used time.Duration) {
	c.until, c.trying, c.gaveUp, c.checks = slice, true, false, 0
	if c.startCredit(slice); c.mostTriedSteps > 0 {
		c.credit = c.mostTriedSteps - 1
	}
	c.body()
	c.trying = false
	if c.checks == 0 {
		return !c.gaveUp, c.estimate()
	}
	return !c.gaveUp, now() - (c.until - slice)
}

// LimitTries has each Try give up at a certain step, or with 0 as usual. The clock decides that otherwise, so a test could not choose.
func (c *Coroutine) LimitTries(step int) { c.mostTriedSteps = step }

func (c *Coroutine) startCredit(slice time.Duration) {
	c.refill = int(min(slice/stepTime, stepsPerCheck))
	c.credit = c.refill
}

// estimate stands in for the clock until a Try's first check. Two readings would cost the shortest bodies half again.
func (c *Coroutine) estimate() time.Duration {
	return stepTime + usualStepTime*time.Duration(min(c.refill-c.credit, stepsPerCheck))
}

// LeaveTry is for the body to call before it does something that it could not take back if it had to start again.
func (c *Coroutine) LeaveTry() {
	if c != nil && c.trying {
		c.gaveUp = true
		panic(Stopped{})
	}
}

// Stop ends the coroutine for good. An unfinished body panics with Stopped where it is. A detached one is first waited for.
func (c *Coroutine) Stop() {
	c.wake = nil
	if c.away != nil {
		<-c.away
	}
	c.stop()
}

// Step is for the body to count its work, in units of up to a microsecond. It pauses if the slice is over.
// A nil Coroutine never pauses.
func (c *Coroutine) Step(count int) {
	if c == nil {
		return
	}
	c.credit -= count
	if c.credit < 0 {
		c.pauseIfDue()
	}
}

func (c *Coroutine) pauseIfDue() {
	if c.trying && c.checks == 0 {
		c.until += now() - c.estimate()
	}
	c.credit = c.refill
	c.checks++
	if now() >= c.until || c.trying && (c.checks > mostTriedChecks || c.mostTriedSteps > 0) {
		c.LeaveTry()
		c.handBack(Paused)
	}
}

// Await is for the body to wait until done is called, by the goroutine that runs the coroutine. Further calls of done do nothing.
func (c *Coroutine) Await(start func(done func())) {
	c.LeaveTry()
	ended, waiting := false, false
	start(func() {
		if waiting && c.wake != nil {
			c.wake()
		}
		ended, waiting = true, false
	})
	for !ended {
		waiting = true
		c.handBack(Waiting)
	}
}

func (c *Coroutine) handBack(state State) {
	if !c.yield(state) {
		panic(Stopped{})
	}
}
