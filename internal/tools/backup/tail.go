package backup

import (
	"sync"

	"lanternfall.example/tallow/internal/exec/transfer"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/repl/replica"
)

// A sink takes the committed entries of one partition. Any goroutine may use it.
type sink interface {
	add(chunk transfer.Chunk) error
	end() (at clustermap.Position, open bool)
	reach(end clustermap.Position) (reached, never bool)
}

// A tail is the part of a sink that knows which entries it has.
type tail struct {
	mutex sync.Mutex
	// open is false until a base has begun, and again once later entries can't be had or aren't wanted.
	open    bool
	history replica.History
}

func (t *tail) end() (at clustermap.Position, open bool) {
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
