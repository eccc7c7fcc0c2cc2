package values

import (
	"context"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/data/records"
)

// Values lie in the order of their writing, so a walk in the order of keys waits for the disk at nearly
// each one. Several readers therefore take a short range of the keys each, and the visitor in turns.

const (
	sideBySideReaders = 8
	// A range has about rangeBytes, and leastRangeKeys. A reader with mostAheadBytes waits for its turn.
	rangeBytes, mostAheadBytes = 64 * kibibyte, 256 * kibibyte
	leastRangeKeys             = 8
)

// ReadSideBySide makes later walks quicker, and harder on the disk and the processors.
func (s *Snapshot) ReadSideBySide() {
	s.ranges = int(min(s.State.Bytes/rangeBytes, s.State.KeyCount/leastRangeKeys))
}

func (s *Snapshot) walkSideBySide(visitor Visitor) error {
	turns := make([]chan struct{}, min(sideBySideReaders, s.ranges))
	for i := range turns {
		turns[i] = make(chan struct{}, 1)
	}
	turns[0] <- struct{}{}
	readers, ctx := errgroup.WithContext(context.Background())
	for first, turn := range turns {
		ahead := &readerAhead{Visitor: visitor, ctx: ctx, turn: turn, next: turns[(first+1)%len(turns)]}
		readers.Go(func() error {
			return s.ReadBeside(func(scanKeys, scanMembers records.ScanFunc) (err error) {
				for number := first; number < s.ranges && err == nil; number += len(turns) {
					err = s.walkRange(scanKeys, scanMembers, number, ahead)
				}
				return err
			})
		})
	}
	return readers.Wait()
}

func (s *Snapshot) walkRange(scanKeys, scanMembers records.ScanFunc, number int, ahead *readerAhead) error {
	all := s.State.Area.Headers()
	keys := all.StartingAt(records.Cursor(number << 32 / s.ranges))
	if number+1 < s.ranges {
		keys.To = all.StartingAt(records.Cursor((number + 1) << 32 / s.ranges)).From
	}
	if err := s.walkSpan(scanKeys, scanMembers, keys, ahead); err != nil {
		return err
	}
	return ahead.endRange()
}

// A readerAhead is a Visitor that keeps what it is given until its turn has come, and then passes all on.
type readerAhead struct {
	Visitor
	ctx        context.Context
	turn, next chan struct{}
	hasTurn    bool
	// Each key is followed by as many of the elements as it counts.
	keys     []KeyInfo
	elements elementBuffer
	bytes    int
}

// expect precedes the reading of a value. A large one is read only in its turn, so that one at a time is in memory.
func (r *readerAhead) expect(h *header, name []byte) error {
	r.bytes += int(unsafe.Sizeof(KeyInfo{})) + len(name) + int(h.size) + h.count*int(unsafe.Sizeof(Element{}))
	if r.bytes < mostAheadBytes {
		return nil
	}
	return r.awaitTurn()
}

func (r *readerAhead) Key(key KeyInfo) error {
	if r.hasTurn {
		return r.Visitor.Key(key)
	}
	key.Name = r.elements.copy(key.Name)
	r.keys = append(r.keys, key)
	return nil
}

func (r *readerAhead) Element(element Element) error {
	if r.hasTurn {
		return r.Visitor.Element(element)
	}
	r.elements.add(element)
	return nil
}

func (r *readerAhead) awaitTurn() error {
	if r.hasTurn {
		return nil
	}
	select {
	case <-r.turn:
		r.hasTurn = true
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
	elements := r.elements.elements
	for _, key := range r.keys {
		err := r.Visitor.Key(key)
		for i := 0; i < key.Elements && err == nil; i++ {
			err = r.Visitor.Element(elements[i])
		}
		if err != nil {
			return err
		}
		elements = elements[key.Elements:]
	}
	return nil
}

func (r *readerAhead) endRange() error {
	if err := r.awaitTurn(); err != nil {
		return err
	}
	r.elements.reset()
	r.keys, r.bytes, r.hasTurn = r.keys[:0], 0, false
	r.next <- struct{}{}
	return nil
}
