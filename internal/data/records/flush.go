package records

import (
	"slices"
	"sync"
	"time"
)

// This file makes what Pebble has been given durable, and reports how far that has got.

// Flush makes everything applied so far durable, then calls done on the core.
// Callers that ask together share one flush.
func (s *Store) Flush(done func()) {
	s.writeback.awaitingFlush = append(s.writeback.awaitingFlush, done)
	s.pacer.awaited.Add(1)
	signal(s.writeback.urgent)
}

// flushSpacing keeps a stream of installed snapshots from getting a flush each.
// Every flush spans all keys, so many small ones multiply the work of compaction.
// It applies once flushStreak have been asked for back to back.
const (
	flushSpacing = 250 * time.Millisecond
	flushStreak  = 3
)

// flushUntilClosed sleeps while nothing changes.
func (s *Store) flushUntilClosed() {
	w := &s.writeback
	defer close(w.stopped)
	for closing, streak := false, 0; !closing; s.flush(closing) {
		streak++
		if len(w.urgent) == 0 {
			streak = 0
		} else if streak >= flushStreak {
			time.Sleep(flushSpacing)
		}
		select {
		case <-w.changed:
			select {
			case <-time.After(s.flushInterval() * 4 / 5):
			case <-w.urgent:
			case <-s.lifetime.Done():
			}
		case <-w.urgent:
		case <-s.lifetime.Done():
		}
		closing = s.Closing()
	}
}

// flushInterval is shorter while space is, since neither deletions nor the log free any before a flush.
func (d *disk) flushInterval() time.Duration {
	if d.space.IsShort() || d.logCrowdsDisk() {
		return min(d.options.FlushInterval, 2*time.Second)
	}
	return d.options.FlushInterval
}

// A mark is how far one copy of a partition had got when its stripe was cut.
type mark struct {
	partition *Partition
	home      Area
	applied   Position
}

// flushed is what a flush reports: how far each stripe has got, and to whom.
type flushed struct {
	marks   [][]mark
	waiting []func()
}

// flush runs off the core, and takes a separate turn on it for each stripe. Unless the store is closing it waits
// for no job, since that may itself be waiting for the space that this flush frees.
func (s *Store) flush(closing bool) {
	w := &s.writeback
	defer s.durableCut.Store(s.space.Cut())
	var waiting []func()
	var reclaimed []Span
	s.OnCore(func() { w.scheduled, waiting, reclaimed = false, take(&w.awaitingFlush), s.claimReclaim() })
	var marks [][]mark
	var committing sync.WaitGroup
	unsettled := 1 // the held stripes that the waiting callers need, and this flush itself. It belongs to the core.
	settle := func() {
		if unsettled--; unsettled == 0 {
			w.late.waiting = append(w.late.waiting, waiting...)
		}
	}
	for i := range w.stripes {
		var cut []mark
		s.OnCore(func() {
			stripe := &w.stripes[i]
			if cut = s.cutForFlush(stripe); len(stripe.held) == 0 || closing {
				marks = append(marks, cut)
				committing.Add(1)
				s.afterLayers(stripe, committing.Done)
			} else if len(cut)+len(waiting) > 0 {
				unsettled++
				s.flushLater(stripe, cut, len(waiting) > 0, settle)
			}
		})
		// Unless someone waits, the stripes' cuts and commits are spread over a fifth of the interval.
		if len(cut) > 0 && s.pacer.awaited.Load() == 0 {
			untilClosed(s.disk, time.After(s.flushInterval()/5/time.Duration(len(w.stripes))))
		}
	}
	committing.Wait()
	var done flushed
	s.OnCore(func() {
		settle()
		done, w.late = w.late, flushed{}
	})
	done.marks = append(done.marks, marks...)
	s.makeDurable(done, reclaimed)
}

// flushLater asks for another flush once Pebble has a held stripe's layers, and leaves their marks to that.
func (s *Store) flushLater(stripe *stripe, marks []mark, awaited bool, settle func()) {
	w := &s.writeback
	s.afterLayers(stripe, func() {
		s.OnCore(func() {
			w.late.marks = append(w.late.marks, marks)
			settle()
			if signal(w.changed); awaited || s.space.IsShort() {
				signal(w.urgent)
			}
		})
	})
}

func (s *Store) makeDurable(done flushed, reclaimed []Span) {
	var stamp Stamp
	if all := slices.Concat(done.marks...); len(all) > 0 {
		stamp = s.stampNextFlush(all)
	}
	s.Check(s.db.Flush())
	if stamp != (Stamp{}) && s.options.OnFlush != nil {
		s.OnCore(func() { s.options.OnFlush(stamp) })
	}
	s.pacer.awaited.Add(-int32(len(done.waiting)))
	if reclaimed != nil {
		s.reclaim(reclaimed)
	}
	for _, stripeMarks := range done.marks {
		if len(stripeMarks) > 0 {
			s.OnCore(func() { s.reportDurable(stripeMarks) })
		}
	}
	for some := range slices.Chunk(done.waiting, 64) {
		s.OnCore(func() { callAll(some) })
	}
}

func (s *Store) cutForFlush(stripe *stripe) []mark {
	s.cut(stripe)
	marks := make([]mark, len(stripe.inFlush))
	for i, p := range stripe.inFlush {
		marks[i], p.inFlush = mark{p, p.state.Home, p.state.Applied}, false
	}
	stripe.inFlush = stripe.inFlush[:0]
	return marks
}

func (s *Store) reportDurable(marks []mark) {
	for _, m := range marks {
		if p := m.partition; p.state.Home == m.home && p.durable != m.applied {
			p.durable = m.applied
			if s.options.OnDurable != nil {
				s.options.OnDurable(p.id, p.durable)
			}
		}
	}
}
