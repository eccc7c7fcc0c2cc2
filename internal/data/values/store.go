package values

import (
	"cmp"
	"iter"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/stream"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
)

// Packing bounds a collection that is kept as one record. Only tests need other than the zero Packing.
type Packing struct {
	// Elements and Bytes default to 256 and 8 KiB. A list gets a quarter of Bytes, because
	// every push rewrites the record.
	Elements, Bytes int
	// UnorderedHashes lets small hashes reach the other encodings. It changes
	// results, so all replicas must agree on it.
	UnorderedHashes bool
	// StreamedElements is the size from which a result is written by a job, and defaults to 32,768.
	StreamedElements int
}

func (p *Packing) fits(h *header) bool { return types[h.kind].fits(p, h) }

func (*Packing) fitsText(h *header) bool { return h.size <= longestUncut }

func (p *Packing) fitsList(h *header) bool {
	return h.count <= p.Elements && h.size <= int64(p.Bytes/4)
}

func (p *Packing) fitsMembers(h *header) bool {
	return h.ordered || h.count <= p.Elements && h.size <= int64(p.Bytes)
}

// fitsUnchanged reports whether a new set that is likely to go cold may be one record until it next gains a member.
// The usual bounds keep changes cheap, but a record for each member makes it many times dearer to write and to load.
func (p *Packing) fitsUnchanged(members [][]byte) bool {
	if len(members) > 4*p.Elements {
		return false
	}
	size := 0
	for _, member := range members {
		size += len(member)
	}
	return size <= 2*p.Bytes
}

// Store holds every partition of one node.
type Store struct {
	*records.Store
	// Miscounted, if set, is told off the core of each hash that a snapshot finds to need Tx.Recount.
	Miscounted func(id records.PartitionID, name []byte)

	packing    Packing
	preload    bool
	partitions []*Partition // by ID, with gaps
	idleTxs    []*Tx        // the last is the likeliest to be in the processor's cache
	counters   Counters
	sweeps     sweepQueue
	withBlocks []*Partition // those that mayHaveBlocks
	lockBytes  lockBytes
	streamIDs  stream.History
	sharing    *sharing
	foundAhead uint64
	// unlistedHeaders is for any goroutine. It maps record keys to headers: see unlistedHeader.
	unlistedHeaders sync.Map
	// windowBytes is for any goroutine. It is the memory in which views sort records: see sortedView.
	windowBytes atomic.Int64
	// These are working memory for one call of a method, and never span a pause.
	lookup    lookup
	keyBuffer []byte
	needs     records.Needs
	hint      Hint
	preview   previewBuffers
}

// Counters count events since the store was opened.
type Counters struct {
	Loads        uint64 // calls of Partition.Load
	LapsedPassed uint64 // expired fields that calls have walked past
	SweepSteps   uint64 // that have found their keys
	ExpiredKeys  uint64 // keys swept
}

// Stats adds this package's counters to those of the records.
type Stats struct {
	records.Stats
	Counters
}

// Open opens or creates a store, and starts to load its big sorted sets. Call it off the core.
func Open(options records.Options, packing Packing) (*Store, error) {
	opened, err := records.Open(options)
	if err != nil {
		return nil, err
	}
	packing.Elements, packing.Bytes = cmp.Or(packing.Elements, 256), cmp.Or(packing.Bytes, 8*kibibyte)
	packing.StreamedElements = cmp.Or(packing.StreamedElements, usualStreamedElements)
	s := &Store{Store: opened, packing: packing, preload: options.Preload, sharing: new(sharing)}
	var warmings []func()
	for p := range s.Partitions() {
		p.listBlocks()
		if p.State().BigKeys > 0 {
			warmings = append(warmings, p.warming())
		}
	}
	var preloads []func()
	for p := range s.Partitions() {
		if s.preload && p.KeyCount() > 0 {
			preloads = append(preloads, p.Preloading())
		}
	}
	warmings = append(warmings, func() { runSideBySide(preloads) })
	for _, warm := range warmings { // from here on the store belongs to the core
		s.AddChore(warm)
	}
	return s, nil
}

// runSideBySide overlaps some scans' waits for the disk and for the core.
func runSideBySide(scans []func()) {
	const atOnce = 4
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, scan := range scans {
		group.Go(func() error {
			scan()
			return nil
		})
	}
	_ = group.Wait() // no scan returns an error
}

// Stats takes constant time.
func (s *Store) Stats() Stats { return Stats{s.Store.Stats(), s.counters} }

// Partition is one partition's keys. The pointer stays valid across Install and Drop.
type Partition struct {
	*records.Partition
	store     *Store
	sweep     sweep
	events    unpackedEvents
	reapBound reapBound
	// KeyChanged, if set, is told of each key when it is created and when it is saved, even if that is taken back later.
	KeyChanged func(name []byte)
	// notedSince is its time when the node opened or installed it. The store's streamIDs have seen no earlier entry.
	notedSince int64
	// warmings counts the chores from warming that have not ended.
	warmings int

	mayHaveBlocks bool
	// shared is nil unless it has shared keys.
	shared *sharedPartition
	// sharedIsStale says that the open Tx must publish them as it ends.
	sharedIsStale bool
}

// NoteStreamEntry is [stream.History.Note] for the node's notes.
func (p *Partition) NoteStreamEntry(key []byte, before, id stream.ID, at int64) {
	p.store.streamIDs.Note(key, before, id, at)
}

// StreamEndAt is [stream.History.EndAt] for those.
func (p *Partition) StreamEndAt(key []byte, last stream.ID, at, now int64) (_ stream.ID, isKnown bool) {
	return p.store.streamIDs.EndAt(key, last, at, now, p.notedSince)
}

// Partition returns a partition, which is empty if the store has never held it.
func (s *Store) Partition(id records.PartitionID) *Partition {
	if int(id) < len(s.partitions) && s.partitions[id] != nil {
		return s.partitions[id]
	}
	return s.addPartition(id)
}

// MostPartitions is no less than the number of partitions that the store holds.
func (s *Store) MostPartitions() int { return len(s.partitions) }

func (s *Store) addPartition(id records.PartitionID) *Partition {
	for len(s.partitions) <= int(id) {
		s.partitions = append(s.partitions, nil)
	}
	s.partitions[id] = &Partition{Partition: s.Store.Partition(id), store: s}
	s.partitions[id].notedSince = s.partitions[id].State().Time()
	return s.partitions[id]
}

// Partitions yields, in order, the partitions that have had an entry or a snapshot since they were last dropped.
func (s *Store) Partitions() iter.Seq[*Partition] {
	return func(yield func(*Partition) bool) {
		for p := range s.Store.Partitions() {
			if !yield(s.Partition(p.ID())) {
				return
			}
		}
	}
}

// Install replaces a partition with a staged copy at once, and calls done on the core when that is durable.
func (s *Store) Install(id records.PartitionID, staged *records.Staged, done func()) {
	s.Store.Install(id, staged, done)
	p := s.Partition(id)
	p.notedSince = p.State().Time()
	p.listBlocks()
	if p.State().BigKeys > 0 {
		s.AddChore(p.warming())
	}
	if s.preload && p.KeyCount() > 0 {
		s.AddChore(p.Preloading())
	}
}

// Version is that of the last entry applied. No key has a higher one.
func (p *Partition) Version() uint64 { return p.State().VersionBase + p.Applied().KeyVersion() }
