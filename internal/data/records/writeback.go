package records

import (
	"slices"

	"lanternfall.example/tallow/internal/base/prefetch"
	"lanternfall.example/tallow/internal/data/idtable"
)

// writeback is the state of changes on their way to the disk.
type writeback struct {
	stripes []stripe
	spare   []*layer
	backlog int64 // bytes of layers that are cut but not committed, unless they were held back
	// scheduled says that a flush is coming that will cover any change made now.
	scheduled      bool
	awaitingFlush  []func()
	awaitingRelief []func()
	// late is what earlier flushes had to leave to the next, since jobs held it back.
	late            flushed
	changed, urgent chan struct{}
	stopped         chan struct{}
	// key and value hold one record while a cut puts it together.
	key, value []byte
}

// A stripe is the partitions that share layers.
type stripe struct {
	layers  []*layer // oldest first; all are cut but the open one
	open    *layer
	openTxs int          // of its partitions
	retired uint64       // counts the layers that have gone to Pebble
	inLayer []*Partition // changed since the last cut
	inFlush []*Partition // changed since the last flush began
	// held has the committer's tasks that wait for a job, and those jobs, in their order. The first is a job that has not ended, or was given up.
	held []hold
}

// A hold is a job whose result the later layers name, or a task behind one.
type hold struct {
	job  *Job
	task func()
	// layer is what the task commits, if anything, and snapshots says that it must see no later one.
	layer     *layer
	snapshots bool
}

// afterLayers has the committer run a task once Pebble has the stripe's cut layers.
func (s *Store) afterLayers(stripe *stripe, task func()) { s.enqueue(stripe, hold{task: task}) }

func (s *Store) enqueue(stripe *stripe, h hold) {
	if len(stripe.held) > 0 {
		stripe.held = append(stripe.held, h)
		return
	}
	s.committer.add(h.task)
}

// releaseStripe lets go the tasks that no longer have a job before them.
func (s *Store) releaseStripe(stripe *stripe) {
	rest := stripe.held
	for count := releasable(rest); count > 0; count = releasable(rest) {
		if count > 1 {
			together := slices.Clone(rest[:count])
			s.committer.add(func() {
				defer s.failOnPanicInCommit()
				s.commitTogether(together)
			})
		}
		for _, h := range rest[:count] {
			if h.task != nil {
				s.committer.add(h.task)
			}
		}
		rest = rest[count:]
	}
	stripe.held = slices.Delete(stripe.held, 0, len(stripe.held)-len(rest))
}

// openLayer returns the layer that takes the partition's changes.
func (p *Partition) openLayer() *layer {
	l := p.stripe
	if l.open == nil {
		l.open = p.store.writeback.emptyLayer()
		l.layers = append(l.layers, l.open)
	}
	return l.open
}

func (w *writeback) emptyLayer() (empty *layer) {
	if len(w.spare) == 0 {
		return newLayer()
	}
	last := len(w.spare) - 1
	empty, w.spare[last], w.spare = w.spare[last], nil, w.spare[:last]
	return empty
}

func (s *Store) startWriteback() {
	w := &s.writeback
	w.changed, w.urgent, w.stopped = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{})
	go s.flushUntilClosed()
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// noteChange follows every complete change to a partition. Layers hold only
// complete changes, so they may be cut at any time.
func (p *Partition) noteChange() {
	s, stripe := p.store, p.stripe
	if !p.inLayer {
		p.inLayer, stripe.inLayer = true, append(stripe.inLayer, p)
	}
	if !p.inFlush {
		p.inFlush, stripe.inFlush = true, append(stripe.inFlush, p)
	}
	s.reclaimer.count(p)
	if len(p.jobs) > 0 {
		p.noteDeletedResults()
	}
	if !s.writeback.scheduled {
		s.writeback.scheduled = true
		signal(s.writeback.changed)
	}
	unwritten := p.openLayer().bytes()
	if p.requestIDs != nil {
		unwritten += int64(p.requestIDs.PendingBytes())
	}
	if unwritten >= s.budget.layer {
		s.cut(stripe)
	}
}

// cut completes a stripe's open layer with its partitions' positions and request IDs,
// and hands it to the committer.
func (s *Store) cut(stripe *stripe) {
	l := stripe.open
	if l == nil {
		return
	}
	defer s.failOnPanic()
	for _, p := range stripe.inLayer {
		prefetch.Value(p)
	}
	var tables []*idtable.Table
	for _, p := range stripe.inLayer {
		if p.requestIDs != nil && p.requestIDs.Dirty() {
			tables = append(tables, p.requestIDs)
		}
		p.completeLayer(l)
	}
	stripe.inLayer, stripe.open = stripe.inLayer[:0], nil
	l.heldBack = len(stripe.held) > 0
	s.countUnwritten(l, +1)
	s.heldBytes.Store(s.reclaimer.heldBytes)
	bytes := int64(len(l.arena))
	s.space.NoteCut(bytes)
	s.enqueue(stripe, hold{layer: l, task: func() {
		defer s.failOnPanicInCommit()
		if !l.committed {
			s.Check(s.commit(l))
		}
		l.committed = false
		s.space.NoteCommitted(bytes)
		s.OnCore(func() { s.retire(stripe, tables) })
	}})
}

// completeLayer adds the partition's request IDs and position to the open layer.
func (p *Partition) completeLayer(l *layer) {
	defer p.failOnPanic()
	if p.requestIDs != nil && p.requestIDs.Dirty() {
		p.requestIDs.Flush(requestIDWriter{p})
	}
	w, state := &p.store.writeback, Absent
	if p.held {
		w.value = p.appendRecord(w.value[:0])
		state = Present(w.value)
	}
	w.key = catalogKey(w.key[:0], p.id)
	l.add(w.key, state)
	p.inLayer = false
}

// retire forgets a stripe's oldest layer, which Pebble now has.
func (s *Store) retire(stripe *stripe, tables []*idtable.Table) {
	w, l := &s.writeback, stripe.layers[0]
	stripe.layers = slices.Delete(stripe.layers, 0, 1)
	stripe.retired++
	s.countUnwritten(l, -1)
	s.releaseLayer(l)
	s.areas.release(l.freed...)
	// An open Tx may be in the middle of a scan of the layer.
	unread := stripe.openTxs == 0 && l.sorted == nil && !l.heldBack
	if unread && l.bytes() <= 2*s.budget.layer && len(w.spare) < len(w.stripes)/4 {
		l.reset()
		w.spare = append(w.spare, l)
	}
	for _, table := range tables {
		table.Flushed()
	}
	if w.backlog <= s.budget.backlog {
		callAll(take(&w.awaitingRelief))
	}
}

// countUnwritten adds a cut layer to its total, or with a sign of -1 takes it out.
func (s *Store) countUnwritten(l *layer, sign int64) {
	if !l.heldBack {
		s.writeback.backlog += sign * l.backlogBytes()
		return
	}
	s.memory.heldBack += sign * l.backlogBytes()
	s.memory.trimLater()
}

func take[T any](list *[]T) (taken []T) {
	taken, *list = *list, nil
	return taken
}

func callAll(callbacks []func()) {
	for _, callback := range callbacks {
		callback()
	}
}

// Congested reports that unwritten changes have piled up, so the partition's new writes should wait.
func (p *Partition) Congested() bool {
	s := p.store
	return s.writeback.backlog > s.budget.backlog || len(p.stripe.held) > 0 && s.memory.heldBack > s.budget.heldBack()
}

// WhenRelieved calls ready on the core, later, when the partition is not congested.
func (p *Partition) WhenRelieved(ready func()) {
	if !p.Congested() {
		p.store.Later(ready)
		return
	}
	w := &p.store.writeback
	w.awaitingRelief = append(w.awaitingRelief, func() {
		if p.Congested() {
			p.WhenRelieved(ready)
		} else {
			ready()
		}
	})
}
