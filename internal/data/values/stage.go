package values

import (
	"bytes"
	"slices"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/data/zset"
)

// Stage has feed pass a partition's content, in a snapshot's order, onto the disk beside the live data.
// Call it off the core.
func (s *Store) Stage(feed func(Visitor) error) (*records.Staged, error) {
	return s.Store.Stage(func(state *records.State, sink *records.Sink) error {
		into := &stager{packing: &s.packing, state: state, sink: sink}
		into.list = listWriter{packing: &s.packing, list: &into.header, area: state.Area, put: sink.PutInOrder, putLoose: sink.Put}
		return feed(into)
	})
}

// A stager is the Visitor that turns logical content into an area's records.
type stager struct {
	packing *Packing
	state   *records.State
	sink    *records.Sink

	// These describe the key being received. Its header counts the elements so far.
	name     []byte
	header   header
	expected int
	// held keeps elements, with stored values, while they may still fit in one record.
	held elementBuffer
	list listWriter
	// outboxEnd is the offset that the outbox has reached.
	outboxEnd uint64

	key, packed, record []byte
	score               [records.ScoreBytes]byte
}

func (s *stager) Begin(partition PartitionInfo) error {
	s.state.Applied, s.state.OwnTime = partition.Applied, partition.Time
	s.state.VersionBase, s.state.Metadata = partition.VersionBase, bytes.Clone(partition.Metadata)
	s.state.Settings, s.state.SetBack, s.state.Blocks = partition.Settings, partition.SetBack, partition.Blocks
	s.state.Scripts = bytes.Clone(partition.Scripts)
	s.state.Feeds, s.outboxEnd = partition.Feeds, partition.Feeds.Head
	return nil
}

func (s *stager) Key(key KeyInfo) error {
	s.name, s.header, s.expected = append(s.name[:0], key.Name...), key.header(), key.Elements
	s.header.count = 0
	s.held.reset()
	return nil
}

func (s *stager) Element(element Element) (err error) {
	h := &s.header
	value := element.StoredValue(h.kind, &s.score)
	h.count++
	h.size += int64(len(element.Member) + len(value))
	stored := Element{Member: element.Member, Value: value, ExpiresAt: element.ExpiresAt}
	if h.spread() {
		err = s.putSpread(stored)
	} else {
		s.held.add(stored)
		if !s.packing.fits(h) {
			err = s.spread()
		}
	}
	if err == nil && h.count == s.expected {
		return s.finishKey()
	}
	return err
}

func (s *stager) spread() error {
	s.header.generation, s.header.bundling, s.list.slot = s.state.NewGeneration(), s.packing.bundlingFor(&s.header), 0
	for _, e := range s.held.elements {
		if err := s.putSpread(e); err != nil {
			return err
		}
	}
	return nil
}

func (s *stager) packText() error {
	s.packed = append(s.packed, s.held.elements[0].Member...)
	return nil
}

func (s *stager) packStrings() error {
	for _, e := range s.held.elements {
		s.packed = appendElement(s.packed, s.header.kind, e.Member, e.Value)
		if e.ExpiresAt != 0 {
			s.header.editExpiries().pack(e.Member, e.ExpiresAt)
		}
	}
	return nil
}

// packScores may find that the set is too large after all.
func (s *stager) packScores() error {
	set := zset.NewSortedSet()
	for _, e := range s.held.elements {
		set.Set(e.Member, records.ParseScore(e.Value))
	}
	packed, small := set.Packed()
	if !small {
		return s.spread()
	}
	s.packed = append(s.packed, packed...)
	return nil
}

func (s *stager) putMember(member, value []byte) error {
	s.key = s.header.memberKey(s.key[:0], s.state.Area, member)
	return s.sink.PutInOrder(s.key, value)
}

func (s *stager) putSlot(element, _ []byte) error { return s.list.add(element) }

func (s *stager) putChunks(text, _ []byte) error {
	h, slot := &s.header, int64(0)
	h.shift = wideShift
	for chunk := range slices.Chunk(text, h.chunkSize()) {
		s.key = s.state.Area.ElementKey(s.key[:0], h.generation, slot)
		err := s.sink.PutInOrder(s.key, chunk)
		if err != nil {
			return err
		}
		slot++
	}
	return nil
}

func (s *stager) finishKey() (err error) {
	h, a := &s.header, s.state.Area
	s.packed = s.packed[:0]
	if h.spread() {
		err = s.list.flush() // which has nothing for other types
	} else {
		err = types[h.kind].stagePacked(s)
	}
	h.account(s.state, s.name, +1)
	s.state.NextExpiry = earlier(s.state.NextExpiry, h.sweepAt())
	if err == nil && h.sweepAt() != 0 {
		err = s.sink.Put(a.ExpiryKey(s.key[:0], h.sweepAt(), s.name), nil)
	}
	if err == nil && h.big() {
		err = s.sink.Put(a.BigKey(s.key[:0], s.name), h.appendRecord(s.record[:0], nil))
	}
	if err != nil {
		return err
	}
	s.key, s.record = a.HeaderKey(s.key[:0], s.name), h.appendRecord(s.record[:0], s.packed)
	return s.sink.PutInOrder(s.key, s.record)
}

func (s *stager) RequestIDs(key, value []byte) error {
	s.key = s.state.Home.RequestIDKey(s.key[:0], key)
	return s.sink.PutInOrder(s.key, value)
}
