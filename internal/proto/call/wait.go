package call

import (
	"sync/atomic"
	"time"
)

// A Wait lets a request with one blocking command stay at its primary until a key has something for it.
// The submitter keeps the time, so that a request which waits costs the core nothing.
type Wait struct {
	Mode WaitMode
	// Age is how long its caller has waited already, which gives it its place in line.
	Age time.Duration
	// Since, if set, replaces Age. It is the cluster's time at which the wait began, from the Unix epoch.
	Since time.Duration
	// Began is that moment on the core's clock. The core sets it when the request arrives.
	Began time.Duration
	// Limit is how much longer the caller of a round will wait, in this round and later ones. Deadline is when that ends, on the core's clock.
	Limit, Deadline time.Duration
	// IsCutShort is set before Ended if the node ends a round whose caller will come back.
	IsCutShort atomic.Bool
	// HasArrived belongs to the core, and says that a round has been counted as back. PlacedUntil is when the place that it has filled was to end.
	HasArrived  bool
	PlacedUntil time.Duration
	// Turn is set by the core when the request is logged. It orders one that has never waited among the waiters, should it have to start again.
	Turn uint64
	// Ended may be set at any time. Whoever sets it must then have Review called on the core.
	Ended atomic.Bool
	// IsSilent, if set, reports whether the link that the request came on has stopped showing signs of life. The core calls it.
	IsSilent func() bool
	// StartBy, if set and not zero, is the cluster's time in Unix milliseconds after which it may take nothing. Its link keeps renewing that.
	StartBy *atomic.Int64
	// Waiter belongs to the core. It is set from when the request first waits until it is finished.
	Waiter interface{ Review() }
}

// FarFuture is a Unix time. A round gives its Since as the age that it will have then, by which a node of release 0.3 orders it too.
const FarFuture = 140 * 365 * 24 * time.Hour

// LongestRound is the limit of a round whose caller has that much time left, or more. Its node may end it sooner.
const LongestRound = 2 * time.Minute

// IsLate reports whether a time is past StartBy. The wait may be nil.
func (w *Wait) IsLate(unixMilli int64) bool {
	if w == nil || w.StartBy == nil {
		return false
	}
	by := w.StartBy.Load()
	return by != 0 && unixMilli > by
}

// Review has the core look at a request whose wait has ended.
func (w *Wait) Review() {
	if w.Waiter != nil {
		w.Waiter.Review()
	}
}

// A WaitMode says what becomes of a request that waits.
type WaitMode string

// The modes, as TALLOW PARK spells them.
const (
	// WaitToEnd pops what comes. If nothing does, that reply is stored under the request ID.
	WaitToEnd WaitMode = ""
	// WaitOneRound pops what comes. If nothing does, it replies OK and leaves the request ID unused.
	WaitOneRound WaitMode = "POP"
	// WaitToPeek pops nothing, and replies OK when a pop is likely to succeed.
	WaitToPeek WaitMode = "PEEK"
)

// A Lateness has the cluster's times, in Unix milliseconds, at which a blocking read began and at which its primary started it.
// A $ stands for its stream's end at the first of them.
type Lateness struct{ Began, Now int64 }

// A Stock is what a key holds. Its Type is as TYPE names it, or empty if only the disk could tell.
type Stock struct {
	Type     string
	Elements int
}

// A Cursor is where a reader waits in a stream: after an ID, or else after whatever its group has been given.
type Cursor struct {
	InGroup bool
	// Name is that of the group, or the ID.
	Name string
}
