package copies

import "sync/atomic"

// A Lane keeps one connection's reads in order when a copy hands one of them back (F4). The primary may show that read a newer
// state than the pulls that cover the reads behind it. So those must be relayed too, even if the first has its reply by then.
// The zero Lane is ready. Only the connection's own thread may call IsOpen and Enter.
type Lane struct {
	reads      atomic.Int32
	isDiverted atomic.Bool
}

// IsOpen reports whether a new read may go to a copy.
func (l *Lane) IsOpen() bool {
	if l.isDiverted.Load() && l.reads.Load() == 0 {
		l.isDiverted.Store(false)
	}
	return !l.isDiverted.Load()
}

// Enter counts a read for a copy, until Leave says that it has its reply from anywhere.
func (l *Lane) Enter() { l.reads.Add(1) }

// Leave undoes Enter.
func (l *Lane) Leave() { l.reads.Add(-1) }

// Divert says that one of those reads is to be relayed.
func (l *Lane) Divert() { l.isDiverted.Store(true) }

// IsDiverted reports whether all the others must be.
func (l *Lane) IsDiverted() bool { return l.isDiverted.Load() }
