package replica

import (
	"time"
)

// Tuning holds a Host's timeouts and bounds. They decide when it acts and how
// much it buffers, never what is right.
type Tuning struct {
	// Tick is how often the caller promises to call Host.Tick.
	Tick time.Duration
	// Heartbeat is the longest that a link stays idle.
	Heartbeat time.Duration
	// Silence is how long a peer may go unheard before it is suspected: half a Heartbeat less on a busy link, and more on an idle one.
	Silence time.Duration
	// FirstContact replaces Silence for a peer that has never been heard.
	FirstContact time.Duration
	// Resend is how long an unanswered message or report waits to be repeated.
	Resend time.Duration
	// DropAfter is how long a backup may be silent or behind and stay in sync.
	DropAfter time.Duration
	// Drain is how long a handover may pause writers before it is put off for the first time.
	Drain time.Duration
	// Linger is how long news of a commit waits for company. Its round begins
	// at the first Flush after that, which a Tick may have to bring.
	Linger time.Duration
	// Sweep is how often idle partitions are looked at.
	Sweep time.Duration
	// HotRate is how many entries a second make a partition hot.
	HotRate float64

	// WindowBytes bounds what is sent to one peer and not yet acknowledged.
	WindowBytes int
	// ChunkBytes is the size of one read from the log.
	ChunkBytes int
	// TailBytes bounds the unapplied entries kept in memory, over all partitions.
	TailBytes int
}

// DefaultTuning returns the values that nodes run with.
func DefaultTuning() Tuning {
	return Tuning{
		Tick:         25 * time.Millisecond,
		Heartbeat:    50 * time.Millisecond,
		Silence:      125 * time.Millisecond,
		FirstContact: 5 * time.Second,
		Resend:       250 * time.Millisecond,
		DropAfter:    4 * time.Second,
		Drain:        75 * time.Millisecond,
		Linger:       20 * time.Millisecond,
		Sweep:        time.Second,
		HotRate:      1000,
		WindowBytes:  8 << 20,
		ChunkBytes:   256 << 10,
		TailBytes:    32 << 20,
	}
}
