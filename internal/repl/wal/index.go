package wal

import (
	"iter"
	"slices"
	"sort"
	"sync"

	"lanternfall.example/tallow/internal/base/prefetch"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/repl/replica"
)

// segmentNumber counts segments from 1. Trimming leaves gaps.
type segmentNumber uint32

// segment is the part of the log that one file holds.
type segment struct {
	number  segmentNumber
	file    *file // nil until its first commit is durable
	size    int   // the end of its last record
	room    int   // where its records must end, and its ring begins
	ended   bool  // it has its end record
	touched []*partition
	// wasReleased says that no partition needed it when they were last asked.
	wasReleased bool
	// readers counts reads in flight, which the janitor waits out before recycling the file.
	readers sync.WaitGroup
}

// markAt is the mark of an offset. It depends only on what the disk holds, so a
// restart keeps it and a disk that lost writes shows a lower one.
func (s *segment) markAt(offset int) control.Mark {
	return control.Mark(s.number)<<32 | control.Mark(offset)
}

// run locates consecutive entries that share a segment and an epoch.
type run struct {
	span
	segment *segment
	extents extentList
	// wasCut means that the extents may hold replaced entries beyond last, so the run cannot grow.
	wasCut bool
	// longest is the size of its longest record, and bytes that of all.
	longest, bytes uint32
}

// partition is what the log knows about one partition.
type partition struct {
	runs          []run // consecutive, oldest first
	flushed, keep clustermap.Seq
	lastTouched   segmentNumber
	// lastCut is the end of the last record that discarded entries. Until that is
	// durable a crash would bring them back, so their segments must stay.
	lastCut control.Mark
}

// index has a slot for each partition ID seen so far.
type index struct {
	partitions []*partition
	// queued are records that have yet to be added. Adding one costs four cache misses in a
	// row, which overlap when many are added together.
	queued []addition
}

type addition struct {
	partition *partition
	span
	segment    *segment
	start, end int
}

const maxQueued = 32

func (x *index) slot(p clustermap.PartitionID) *partition {
	if missing := int(p) + 1 - len(x.partitions); missing > 0 {
		x.partitions = append(x.partitions, make([]*partition, missing)...)
	}
	if x.partitions[p] == nil {
		x.partitions[p] = new(partition)
	}
	return x.partitions[p]
}

func (x *index) of(p clustermap.PartitionID) *partition {
	x.settle()
	return x.slot(p)
}

// enqueue is like of(p).add, but may leave the work until the index is next consulted.
func (x *index) enqueue(p clustermap.PartitionID, s span, in *segment, start, end int) {
	if x.queued = append(x.queued, addition{x.slot(p), s, in, start, end}); len(x.queued) == maxQueued {
		x.settle()
	}
}

func (x *index) settle() {
	for _, a := range x.queued {
		prefetch.Value(a.partition)
	}
	for _, a := range x.queued {
		if r := a.partition.lastRun(); r != nil {
			prefetch.Value(r)
		}
	}
	for _, a := range x.queued {
		if r := a.partition.lastRun(); r != nil {
			r.extents.prefetchEnd()
		}
	}
	for _, a := range x.queued {
		a.partition.add(a.span, a.segment, a.start, a.end)
	}
	clear(x.queued)
	x.queued = x.queued[:0]
}

// occupied yields the partitions that have entries.
func (x *index) occupied() iter.Seq2[clustermap.PartitionID, *partition] {
	x.settle()
	return func(yield func(clustermap.PartitionID, *partition) bool) {
		for id, p := range x.partitions {
			if p != nil && len(p.runs) > 0 && !yield(clustermap.PartitionID(id), p) {
				return
			}
		}
	}
}

// add indexes the record of entries that lies from start to end in a segment.
// Entries that neither follow nor replace what the partition holds start it afresh.
func (p *partition) add(s span, in *segment, start, end int) {
	p.touch(in)
	if last := p.lastRun(); last != nil && last.last+1 != s.first {
		p.lastCut = in.markAt(end)
		p.flushed = min(p.flushed, s.first-1)
		if s.first > last.last {
			p.runs = nil
		} else {
			p.cutFrom(s.first)
		}
	}
	r := p.lastRun()
	if r == nil || r.segment != in || r.epoch != s.epoch || r.wasCut {
		expected := 0
		if r != nil {
			expected = len(r.extents.packed) * 5 / 4 // growing by steps would cost more than the room
		}
		p.runs = append(p.runs, run{span: s, segment: in, extents: extentList{packed: make([]byte, 0, expected)}})
		r = p.lastRun()
	}
	r.last, r.longest, r.bytes = s.last, max(r.longest, uint32(end-start)), r.bytes+uint32(end-start)
	r.extents.add(extent{start: uint32(start), end: uint32(end), entries: uint32(s.last - s.first + 1)})
}

// reset indexes a reset record that ends at the given offset.
func (p *partition) reset(in *segment, end int) {
	p.touch(in)
	*p = partition{lastTouched: in.number, lastCut: in.markAt(end)}
}

func (p *partition) touch(in *segment) {
	if p.lastTouched != in.number {
		p.lastTouched = in.number
		in.touched = append(in.touched, p)
	}
}

func (p *partition) lastRun() *run {
	if len(p.runs) == 0 {
		return nil
	}
	return &p.runs[len(p.runs)-1]
}

// runsFrom returns the runs that hold seq or anything later.
func (p *partition) runsFrom(seq clustermap.Seq) []run {
	return p.runs[sort.Search(len(p.runs), func(i int) bool { return p.runs[i].last >= seq }):]
}

// cutFrom forgets seq and all after it.
func (p *partition) cutFrom(seq clustermap.Seq) {
	p.runs = slices.DeleteFunc(p.runs, func(r run) bool { return r.first >= seq })
	if r := p.lastRun(); r != nil {
		r.last, r.wasCut = seq-1, true
	}
}

// dropThrough forgets the entries in a segment and in all before it.
func (p *partition) dropThrough(number segmentNumber) {
	p.runs = slices.DeleteFunc(p.runs, func(r run) bool { return r.segment.number <= number })
}

// holdsFrom reports whether dropThrough(number) would lose seq or anything later.
func (p *partition) holdsFrom(seq clustermap.Seq, number segmentNumber) bool {
	runs := p.runsFrom(seq)
	return len(runs) > 0 && runs[0].segment.number <= number
}

func (p *partition) history() replica.History {
	history := replica.History{Base: clustermap.Position{Epoch: p.runs[0].prev, Seq: p.runs[0].first - 1}}
	for _, r := range p.runs {
		history.Extend(clustermap.Position{Epoch: r.epoch, Seq: r.last})
	}
	return history
}
