package values

import (
	"fmt"
	"sync/atomic"

	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Snapshot is a partition's logical content at one instant. Its methods are for use off the core. It
// keeps overwritten data on disk until it is closed.
type Snapshot struct {
	*records.Snapshot
	store     *Store
	partition records.PartitionID
	ranges    int                // that are read side by side
	miscounts *atomic.Uint64     // see PassMiscounts
	events    *clustermap.Events // nil unless keys that await reaping are walked
}

// PassMiscounts has walks go on past the hashes that they report to Store.Miscounted, and returns a counter of those.
func (s *Snapshot) PassMiscounts() *atomic.Uint64 {
	s.miscounts = new(atomic.Uint64)
	return s.miscounts
}

// Snapshot opens a snapshot at the applied position. It shows nothing of an open Tx.
func (p *Partition) Snapshot() *Snapshot {
	return &Snapshot{Snapshot: p.Partition.Snapshot(), store: p.store, partition: p.ID(), events: p.Events()}
}

// Position is the log position that the snapshot reflects. Any goroutine may call it.
func (s *Snapshot) Position() records.Position { return s.State.Applied }

// Bytes is about the size of the snapshot's keys and values. Any goroutine may call it.
func (s *Snapshot) Bytes() int64 { return s.State.Bytes }

// Walk passes the snapshot's content to a visitor, leaving out expired keys unless they await reaping.
func (s *Snapshot) Walk(visitor Visitor) error {
	err := s.WalkState(visitor)
	if err != nil {
		return err
	}
	return s.Read(func(scan, _ records.ScanFunc) error {
		return scan(s.State.Home.RequestIDs(), func(key, value []byte) error {
			return visitor.RequestIDs(records.NameOfListedKey(key), value)
		})
	})
}

// WalkState is Walk without the request-ID table.
func (s *Snapshot) WalkState(visitor Visitor) error {
	if err := s.walkKeys(s.State.Feeds, visitor); err != nil {
		return err
	}
	return s.Read(func(scan, _ records.ScanFunc) error { return s.walkOutbox(scan, visitor) })
}

// WalkKeys is WalkState without what has yet to be told.
func (s *Snapshot) WalkKeys(visitor Visitor) error {
	untold := *s
	untold.events = nil
	return untold.walkKeys(records.Feeds{}, visitor)
}

func (s *Snapshot) walkKeys(feeds records.Feeds, visitor Visitor) error {
	return s.Read(func(scanKeys, scanMembers records.ScanFunc) error {
		state := &s.State
		err := visitor.Begin(PartitionInfo{state.Applied, state.OwnTime, state.VersionBase, state.Metadata, state.Settings, state.SetBack, state.Blocks, state.Scripts, feeds})
		if err != nil {
			return err
		}
		if s.ranges > 1 {
			return s.walkSideBySide(visitor)
		}
		return s.walkSpan(scanKeys, scanMembers, state.Area.Headers(), visitor)
	})
}

func (s *Snapshot) walkSpan(scanKeys, scanMembers records.ScanFunc, headers records.Span, visitor Visitor) error {
	return scanKeys(headers, func(key, record []byte) error {
		return s.walkKey(scanMembers, records.NameOfHeaderKey(key), record, visitor)
	})
}

func (s *Snapshot) walkKey(scan records.ScanFunc, name, record []byte, visitor Visitor) error {
	h, packed := s.store.parseRecord(record)
	if h.expiredAt(timeOf(&s.State, name)) {
		return s.walkUnreaped(scan, name, &h, packed, visitor)
	}
	if h.count < 0 {
		return s.checkCounts(name, &h, 0, 0)
	}
	if ahead, waits := visitor.(*readerAhead); waits {
		if err := ahead.expect(&h, name); err != nil {
			return err
		}
	}
	if h.fields != nil {
		return s.walkExpiringHash(scan, name, h, packed, visitor)
	}
	err := visitor.Key(h.info(name))
	switch {
	case err != nil:
		return err
	case h.spread():
		return types[h.kind].exportSpread(s, scan, name, h, visitor)
	}
	return types[h.kind].exportPacked(s.store, h.kind, packed, visitor)
}

func exportText(_ *Store, _ Type, packed []byte, visitor Visitor) error {
	return visitor.Element(Element{Member: packed})
}

func exportStrings(_ *Store, kind Type, packed []byte, visitor Visitor) error {
	for member, value := range packedElements(kind, packed) {
		if err := visitor.Element(Element{Member: member, Value: value}); err != nil {
			return err
		}
	}
	return nil
}

func exportScores(s *Store, _ Type, packed []byte, visitor Visitor) error {
	for member, score := range s.unpackSortedSet(packed).ByHash(0) {
		if err := visitor.Element(Element{Member: member, Score: score}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Snapshot) walkMembers(scan records.ScanFunc, name []byte, h header, visitor Visitor) error {
	seen := 0
	err := scan(h.memberSpan(s.State.Area), func(key, stored []byte) error {
		seen++
		return visitor.Element(StoredElement(h.kind, records.NameOfMemberKey(key), stored))
	})
	if err != nil {
		return err
	}
	return s.checkCounts(name, &h, seen, 0)
}

// checkCounts compares a header with the elements that a walk has found, and with those of them that expire.
func (s *Snapshot) checkCounts(name []byte, h *header, found, expiring int) error {
	if report := s.store.Miscounted; report != nil && h.needsRecount(found, expiring) {
		report(s.partition, name)
		if s.miscounts != nil {
			s.miscounts.Add(1)
			return nil
		}
	}
	if found != h.count {
		return fmt.Errorf("%w: a %v has %d of %d", records.ErrMissingElements, h.kind, found, h.count)
	}
	return nil
}

func (s *Snapshot) walkList(scan records.ScanFunc, _ []byte, h header, visitor Visitor) error {
	reader := h.readList(0, h.count)
	err := scan(h.memberSpan(s.State.Area), func(key, value []byte) (err error) {
		reader.offer(key, value, func(element []byte) bool {
			err = visitor.Element(Element{Member: element})
			return err == nil
		})
		return err
	})
	if err == nil && !reader.done() {
		return records.ErrMissingElements
	}
	return err
}

// walkChunks passes a string in chunks to a visitor as one element.
func (s *Snapshot) walkChunks(scan records.ScanFunc, _ []byte, h header, visitor Visitor) error {
	value := make([]byte, 0, h.size)
	err := scan(h.memberSpan(s.State.Area), func(_, chunk []byte) error {
		value = append(value, chunk...)
		return nil
	})
	if err != nil {
		return err
	}
	if int64(len(value)) != h.size {
		return records.ErrMissingElements
	}
	return visitor.Element(Element{Member: value})
}
