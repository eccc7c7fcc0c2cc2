package values

import (
	"bytes"
	"sync/atomic"

	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/base/prefetch"
	"lanternfall.example/tallow/internal/data/zset"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/replog"
)

// While a hot board's entries wait for their commit, the goroutine that changes its tree looks up their members. That only
// saves time. An entry may never commit, the core waits for no look-up, and [zset.SortedSet.Adopt] refuses a score that is stale.

const (
	// lookedUpTogether entries make a batch, whose cache misses overlap.
	lookedUpTogether = 64
	// leastLead is how many entries must be ahead of a batch. With fewer it would be applied before it had been looked up.
	leastLead = 2 * lookedUpTogether
	// mostBatches cover all that a primary lets wait in its log. helpedBatches are worth the waking of a thread.
	mostBatches, helpedBatches = 64, helpedBacklog / lookedUpTogether
)

// A lookupBatch belongs to the helper from when it is sent until isDone is set.
type lookupBatch struct {
	key      []byte
	first    clustermap.Seq
	payloads [lookedUpTogether][]byte
	found    zset.Findings
	isDone   atomic.Bool
	// isLate says that the core has gone past it.
	isLate atomic.Bool
}

// lookahead belongs to the core.
type lookahead struct {
	// sent is in the order of the log, and next is the entry behind it.
	sent fifo.Queue[*lookupBatch]
	next clustermap.Seq
	idle []*lookupBatch
}

// LookAhead is shown the log's entries from the next to be applied on. It keeps their payloads for a while.
func (p *Partition) LookAhead(entries []replog.Entry) {
	s := p.shared
	if s == nil || len(entries) < leastLead+lookedUpTogether {
		return
	}
	var board *hotKey
	for _, k := range s.keys {
		if k.tree != nil && k.tree.WantsFindings() && (board == nil || k.tree.Len() > board.tree.Len()) {
			board = k
		}
	}
	if board == nil {
		return
	}
	first := entries[0].Seq
	s.dropBatchesBefore(first)
	for s.next = max(s.next, first+leastLead); int(s.next-first)+lookedUpTogether <= len(entries); s.next += lookedUpTogether {
		if s.sent.Len() == mostBatches || len(s.lookups) == cap(s.lookups) {
			break
		}
		b := s.newBatch(board.name, entries[s.next-first:])
		s.sent.Push(b)
		s.lookups <- b
	}
	if len(s.lookups) >= helpedBatches {
		s.startHelper()
	}
}

func (a *lookahead) newBatch(key []byte, entries []replog.Entry) (b *lookupBatch) {
	if last := len(a.idle) - 1; last >= 0 {
		b, a.idle = a.idle[last], a.idle[:last]
		b.isDone.Store(false)
	} else {
		b = new(lookupBatch)
	}
	b.key, b.first = key, entries[0].Seq
	for i := range b.payloads {
		b.payloads[i] = entries[i].Payload
	}
	return b
}

func (a *lookahead) dropBatchesBefore(next clustermap.Seq) {
	for a.sent.Len() > 0 && (*a.sent.Front()).first+lookedUpTogether <= next {
		a.sent.Pop().isLate.Store(true)
	}
}

// adoptFindings gives a set what has been found for the next few entries.
func (p *Partition) adoptFindings(set *zset.SortedSet, entries int) {
	s := p.shared
	if s == nil || s.sent.Len() == 0 {
		return
	}
	next := p.Applied().Seq + 1
	for s.dropBatchesBefore(next); s.sent.Len() > 0; {
		b := *s.sent.Front()
		if b.first >= next+clustermap.Seq(entries) || !b.isDone.Load() {
			return
		}
		p.store.foundAhead += uint64(set.Adopt(&b.found))
		s.idle = append(s.idle, s.sent.Pop())
	}
}

// FoundAhead counts the members that the core has been spared looking up.
func (s *Store) FoundAhead() uint64 { return s.foundAhead }

// lookUp runs on the helper.
func (s *showcase) lookUp(b *lookupBatch) {
	if b.isLate.Load() {
		return
	}
	defer b.isDone.Store(true)
	const usualPayload = 128
	names := make([][]byte, 0, lookedUpTogether)
	for _, payload := range &b.payloads {
		prefetch.SharedSlice(payload[:min(len(payload), usualPayload)])
	}
	for _, payload := range &b.payloads {
		if key, member, ok := command.ScoredMember(payload); ok && bytes.Equal(key, b.key) {
			names = append(names, member)
		}
	}
	clear(b.payloads[:])
	if !s.lock.TryRLock(usualShowing) {
		b.found = zset.Findings{}
		return
	}
	defer s.leave()
	var instant zset.Instant
	if k := s.shown.find(b.key); k != nil {
		instant = k.tree
	}
	instant.Find(names, &b.found)
}
