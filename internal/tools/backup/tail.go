package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/base/sleep"
	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/replica"
	"lanternfall.example/tallow/internal/tap"
)

const (
	pollInterval = 250 * time.Millisecond
	reachPoll    = 10 * time.Millisecond
)

type cut = tap.Cut

// A tail is the part of a [tap.Sink] that knows which entries it has.
type tail struct {
	mutex sync.Mutex
	// open is false until a base has begun, and again once later entries can't be had or aren't wanted.
	open    bool
	history replica.History
}

// Last implements [tap.Sink].
func (t *tail) Last() (at clustermap.Position, open bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.history.End(), t.open
}

// extend reports whether a chunk's entries are to be stored, and needs the mutex. It ignores one that does
// not follow the end, as when two nodes answer around a failover, or the base has been replaced.
func (t *tail) extend(chunk transfer.Chunk) bool {
	if !t.open || chunk.After.Position != t.history.End() {
		return false
	}
	for _, e := range chunk.Entries {
		t.history.Extend(e.Position)
	}
	t.open = len(chunk.Entries) > 0 // nothing is deleted, since a cut may already count on the entries so far
	return t.open
}

// reach says whether the sink holds a cut's end (C5), and if not, whether it never will.
func (t *tail) reach(end clustermap.Position) (reached, never bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.history.Holds(end) {
		return true, false
	}
	last := t.history.End()
	return false, !t.open || last.Seq >= end.Seq || last.Epoch > end.Epoch
}

var errEndLost = errors.New("the cut cannot be reached")

// await returns when every sink holds its end of a cut, unless that is zero. The patience is for a partition whose entries have stopped coming.
func await(ctx context.Context, f *tap.Follower, tailOf func(p int) *tail, ends cut, patience time.Duration) error {
	var hurriedAt time.Time
	for p, end := range ends {
		var last clustermap.Position
		for movedAt := time.Now(); end != (clustermap.Position{}); {
			reached, never := tailOf(p).reach(end)
			if reached {
				break
			}
			if at, _ := tailOf(p).Last(); at != last {
				last, movedAt = at, time.Now()
			}
			if time.Since(hurriedAt) >= retryPause {
				f.Hurry()
				hurriedAt = time.Now()
			}
			switch {
			case never:
				return fmt.Errorf("partition %d has lost entry %s, so %w", p, end, errEndLost)
			case f.Full():
				return errors.New("it has yet to catch up with the cluster's writes")
			case time.Since(movedAt) >= patience:
				return fmt.Errorf("partition %d has no primary that sends its entries", p)
			case !sleep.For(ctx, reachPoll):
				return ctx.Err()
			}
		}
	}
	return nil
}
