package values

import (
	"cmp"
	"math/bits"
	"slices"

	"lanternfall.example/tallow/internal/data/records"
)

// Each big key has an entry in a list, which holds a copy of its header. So the largest are found, and the boards
// among them, without reading any value. The copy is renewed when the key's size has changed by an eighth or so.

// BigKey describes a key of 256 KiB or more.
type BigKey struct {
	Partition records.PartitionID
	Name      []byte
	Type      Type
	Elements  int
	Bytes     int64
	// SortedSetBytes is the memory that it takes while in use, if it is a sorted set.
	SortedSetBytes int64
}

// A listedKey is an entry of the list of big keys.
type listedKey struct {
	header
	partition records.PartitionID
	recordKey []byte
}

// sizeClass has eight steps for each doubling.
func (h *header) sizeClass() int64 {
	dropped := max(bits.Len64(uint64(h.size))-4, 0)
	return h.size >> dropped << dropped
}

// saveBigListing keeps the entry of a whole string exact, since reading its header would read all of it.
func (k *Key) saveBigListing() {
	entry := records.Absent
	switch {
	case !k.big() && !k.stored.big():
		return
	case !k.big():
	case k.spread() && k.generation == k.stored.generation && k.sizeClass() == k.stored.sizeClass():
		return
	default:
		entry = records.Present(k.appendRecord(nil, nil))
	}
	k.records.PutListed(k.records.Area.BigKey(k.tx.keyBuffer[:0], k.name()), entry)
}

// LargestKeys returns the largest big keys of some partitions, as of a few seconds ago. It is for use off the core.
func (s *Store) LargestKeys(limit int, wanted func(records.PartitionID) bool) (largest []BigKey, err error) {
	var listed []listedKey
	err = s.VisitWrittenStates(func(id records.PartitionID, state records.State) {
		if state.BigKeys > 0 && wanted(id) {
			listed = keepLargest(append(listed, s.listBigKeys(id, state.Area)...), 2*limit)
		}
	})
	if err != nil {
		return nil, err
	}
	err = s.WhileOpen(func() error {
		for i, key := range listed {
			if key.spread() {
				listed[i].header = s.readHeader(key.recordKey)
			}
		}
		return nil
	})
	for _, key := range keepLargest(listed, limit) {
		if key.big() {
			largest = append(largest, key.describe())
		}
	}
	return largest, err
}

func (key *listedKey) describe() BigKey {
	described := BigKey{Partition: key.partition, Name: records.NameOfHeaderKey(key.recordKey), Type: key.kind, Elements: key.count, Bytes: key.size}
	if key.kind == TypeSortedSet {
		described.SortedSetBytes = key.sortedSetMemory()
	}
	return described
}

func keepLargest(keys []listedKey, limit int) []listedKey {
	slices.SortFunc(keys, func(a, b listedKey) int { return cmp.Compare(b.size, a.size) })
	return keys[:min(limit, len(keys))]
}

func (s *Store) readHeader(recordKey []byte) (h header) {
	r := s.ReadDisk(recordKey)
	if r.Found {
		h, _ = s.parseRecord(r.Value)
	}
	return h
}

func (s *Store) listBigKeys(id records.PartitionID, a records.Area) (keys []listedKey) {
	s.ScanDisk(a.BigKeys(), func(key, entry []byte) bool {
		listed := listedKey{partition: id, recordKey: a.HeaderKey(nil, records.NameOfListedKey(key))}
		if len(entry) > 0 {
			listed.header, _ = s.parseRecord(entry)
		} else {
			listed.header = s.unlistedHeader(listed.recordKey)
		}
		keys = append(keys, listed)
		return !s.Closing()
	})
	return keys
}

// unlistedHeader stands in for the copy that an entry of format 1 lacks. It reads each such key once.
func (s *Store) unlistedHeader(recordKey []byte) header {
	known, ok := s.unlistedHeaders.Load(string(recordKey))
	if ok {
		return known.(header)
	}
	h := s.readHeader(recordKey)
	s.unlistedHeaders.Store(string(recordKey), h)
	return h
}

// Warming reports whether big sorted sets are still being loaded, after a start or a snapshot.
func (p *Partition) Warming() bool { return p.warmings > 0 }

// warming returns a chore that loads the partition's big sorted sets that are likely to be in use, the last
// changed first, while they fit. So the first command after a restart or a move need not wait.
func (p *Partition) warming() func() {
	s, area := p.store, p.State().Area
	p.warmings++
	return func() {
		defer s.OnCore(func() { p.warmings-- })
		keys := s.listBigKeys(p.ID(), area)
		slices.SortFunc(keys, func(a, b listedKey) int { return cmp.Compare(b.version, a.version) })
		for _, key := range keys {
			if key.kind != TypeSortedSet {
				continue
			}
			loaded := make(chan struct{})
			s.OnCore(func() {
				if p.State().Area != area || s.Closing() || !p.WorthWarming(key.generation, key.sortedSetMemory()) {
					close(loaded)
					return
				}
				name := records.NameOfHeaderKey(key.recordKey)
				p.Load(name, Hint{HeaderOnly: true}, func() { p.Load(name, Hint{}, func() { close(loaded) }) })
			})
			if !s.Await(loaded) {
				return
			}
		}
	}
}
