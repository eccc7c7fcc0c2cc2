package values

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"lanternfall.example/tallow/internal/base/spinlock"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/zset"
)

// An edition is a partition's state and its shared keys, after some entry.
type edition struct {
	number uint64
	state  records.State
	keys   []sharedKey
}

type sharedKey struct {
	lookup
	tree zset.Instant
}

func (e *edition) find(name []byte) *sharedKey {
	for i := range e.keys {
		if k := &e.keys[i]; bytes.Equal(records.NameOfHeaderKey(k.recordKey), name) {
			return k
		}
	}
	return nil
}

// add copies a key's record into the memory of an earlier one, if there has been one.
func (e *edition) add(l *lookup) {
	if e.keys == nil {
		e.keys = make([]sharedKey, 0, mostSharedInPartition)
	}
	e.keys = e.keys[:len(e.keys)+1]
	k := &e.keys[len(e.keys)-1]
	k.recordKey, k.header, k.packed = append(k.recordKey[:0], l.recordKey...), l.header, append(k.packed[:0], l.packed...)
}

// empty lets go of the trees, which may have left the cache.
func (e *edition) empty() *edition {
	for i := range e.keys {
		e.keys[i].tree = zset.Instant{}
	}
	e.keys = e.keys[:0]
	return e
}

func (e *edition) backlog() (moves int) {
	for i := range e.keys {
		moves += e.keys[i].tree.Backlog()
	}
	return moves
}

// A showcase passes editions from the core to the mirrors. The core only publishes them. Whoever first needs the
// latest one shows it, and so does the work on its trees: a reader, which would otherwise wait for that, or else a goroutine.
// It is the [zset.Gate] of those trees.
type showcase struct {
	// These belong to the core.
	draft     *edition
	excluding bool
	_         cpu.CacheLinePad

	// latest is swapped for an empty edition when it is taken. Its number is then that of the one shown.
	latest                       atomic.Pointer[edition]
	publishedNumber, shownNumber atomic.Uint64
	helped                       atomic.Bool
	// lookups wait for the helper. See lookahead.go.
	lookups chan *lookupBatch
	_       cpu.CacheLinePad

	// showing is held while an edition is taken and shown.
	showing sync.Mutex
	spare   *edition
	_       cpu.CacheLinePad

	shown *edition
	lock  spinlock.RW
}

func (s *showcase) init() {
	s.draft, s.spare, s.shown = new(edition), new(edition), new(edition)
	s.latest.Store(new(edition))
	s.lookups = make(chan *lookupBatch, mostBatches)
}

// helpedBacklog is as many moves as are worth the waking of a thread. A reader may have to make as many first.
const helpedBacklog = 256

// usualShowing is longer than an edition takes to show, unless that goroutine has been preempted.
const usualShowing = 500 * time.Microsecond

// publish hands over the draft, and starts an empty one.
func (s *showcase) publish() {
	if s.excluding {
		s.draft, s.excluding = s.show(s.draft), false
		s.lock.Unlock()
		return
	}
	number, backlog := s.publishedNumber.Load()+1, s.draft.backlog()
	s.draft.number = number
	s.draft = s.latest.Swap(s.draft).empty()
	s.publishedNumber.Store(number)
	if backlog >= helpedBacklog {
		s.startHelper()
	}
}

func (s *showcase) startHelper() {
	if !s.helped.Swap(true) {
		go s.help()
	}
}

func (s *showcase) help() {
	defer s.helped.Store(false)
	for s.isBehind() || len(s.lookups) > 0 {
		if s.isBehind() {
			s.showInTurn()
		}
		for range min(len(s.lookups), helpedBatches) {
			s.lookUp(<-s.lookups)
		}
	}
}

func (s *showcase) showInTurn() {
	s.showing.Lock()
	defer s.showing.Unlock()
	s.showLatest()
}

func (s *showcase) isBehind() bool { return s.shownNumber.Load() < s.publishedNumber.Load() }

// showLatest is for the holder of showing.
func (s *showcase) showLatest() {
	if !s.isBehind() {
		return
	}
	next := s.latest.Swap(s.spare)
	for i := range next.keys {
		next.keys[i].tree.Prepare()
	}
	s.lock.Lock()
	s.spare = s.show(next)
	number := next.number
	s.lock.Unlock()
	s.shownNumber.Store(number) // only now may the core take the lock
}

// show brings an edition's trees up to it, and returns the one that it replaces, emptied. The readers must be shut out.
func (s *showcase) show(next *edition) (replaced *edition) {
	for i := range next.keys {
		next.keys[i].tree.Reach()
	}
	replaced, s.shown = s.shown.empty(), next
	return replaced
}

// tryCatchUp has all that has been published so far shown, unless another goroutine takes too long over that.
func (s *showcase) tryCatchUp(patience time.Duration) bool {
	wanted := s.publishedNumber.Load()
	return spinlock.Until(patience, func() bool {
		if s.shownNumber.Load() < wanted && s.showing.TryLock() {
			s.showLatest()
			s.showing.Unlock()
		}
		return s.shownNumber.Load() >= wanted
	})
}

// enter keeps an edition shown until leave. That has every entry that was applied before the call.
func (s *showcase) enter(patience time.Duration) (entered bool) {
	return s.tryCatchUp(patience) && s.lock.TryRLock(patience)
}

func (s *showcase) leave() { s.lock.RUnlock() }

// CatchUp implements zset.Gate.
func (s *showcase) CatchUp() {
	if s.isBehind() && !s.tryCatchUp(usualShowing) {
		s.showInTurn()
	}
}

// Exclude implements zset.Gate. It lasts until publish.
func (s *showcase) Exclude() {
	if !s.excluding {
		s.CatchUp()
		s.lock.Lock()
		s.excluding = true
	}
}
