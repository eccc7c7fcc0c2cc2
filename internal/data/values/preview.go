package values

import (
	"bytes"
	"slices"

	"lanternfall.example/tallow/internal/base/prefetch"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/zset"
)

// This file has the processor fetch what commands are about to need, and changes nothing.
// One command would wait for half a dozen cache misses in a row. Many commands are taken
// through each stage together, so that their waits overlap.

// An Access is a key that a command is about to use.
type Access struct {
	Partition records.PartitionID
	Key       []byte
	Writes    bool
	// If the key is used as a sorted set, either Increment has a Member, or Walk has a Step.
	// Its rank counts from the end that it walks away from.
	zset.Increment
	zset.Walk

	partition *Partition
}

func (a *Access) repeats(earlier *Access) bool {
	return a.partition == earlier.partition && bytes.Equal(a.Key, earlier.Key)
}

// previewBuffers are reused by each Preview.
type previewBuffers struct {
	probes     []records.Probe
	increments []zset.Increment
	walks      []zset.Walk
}

// Preview fetches the keys' records and partitions, and the members of sorted sets.
func (s *Store) Preview(accesses []Access) {
	for i := range accesses {
		a := &accesses[i]
		a.partition = s.Partition(a.Partition)
		prefetch.Value(a.partition)
	}
	for i := range accesses {
		prefetch.Value(accesses[i].partition.Partition)
	}
	probes := s.preview.probes[:0]
	for i := range accesses {
		if a := &accesses[i]; i == 0 || !a.repeats(&accesses[i-1]) {
			key := s.keep(a.partition.State().Area.HeaderKey(s.keyBuffer[:0], a.Key))
			probes = append(probes, a.partition.Probe(key, a.Writes))
		}
	}
	s.prefetchAll(probes)
	s.previewMembers(accesses)
}

func (s *Store) prefetchAll(probes []records.Probe) {
	for _, probe := range probes {
		probe.PrefetchIndexes()
	}
	for _, probe := range probes {
		probe.PrefetchRecord()
	}
	for _, probe := range probes {
		probe.PrefetchChange()
	}
	s.preview.probes = probes
}

// previewMembers looks no further than the first sorted set.
func (s *Store) previewMembers(accesses []Access) {
	first := slices.IndexFunc(accesses, func(a Access) bool { return a.Member != nil || a.Step != 0 })
	if first < 0 {
		return
	}
	board := &accesses[first]
	l, known := board.partition.peekKey(board.Key)
	if !known || l.kind != TypeSortedSet {
		return
	}
	set := board.partition.ResidentSortedSet(l.generation)
	if set == nil {
		return
	}
	b := &s.preview
	b.increments, b.walks = b.increments[:0], b.walks[:0]
	for i := range accesses {
		switch a := &accesses[i]; {
		case !a.repeats(board):
		case a.Member != nil:
			b.increments = append(b.increments, a.Increment)
		case a.Step == 0 || a.Rank < 0 || a.Rank >= set.Len():
		case a.Step < 0:
			b.walks = append(b.walks, zset.Walk{Rank: set.Len() - 1 - a.Rank, Step: a.Step})
		default:
			b.walks = append(b.walks, a.Walk)
		}
	}
	if len(b.increments) > 1 {
		if board.Writes {
			board.partition.adoptFindings(set, len(accesses))
		}
		set.Prefetch(b.increments)
	}
	if len(b.walks) > 1 {
		set.PrefetchRanks(b.walks)
	}
	clear(b.increments)
}

// previewElements fetches a run of a spread list, of cachedRun elements at most.
func (p *Partition) previewElements(h *header, start, stop int) {
	if stop-start < 2 {
		return
	}
	s := p.store
	probes := s.preview.probes[:0]
	for index := start; index < stop; index++ {
		probes = append(probes, p.Probe(s.keep(h.placeKey(s.keyBuffer[:0], p.State().Area, h.placeOf(index))), false))
	}
	s.prefetchAll(probes)
}
