package pubsub

import (
	"encoding/binary"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A message that may have died with its hub or its primary is sent again. The relays of its subscribers drop what they have had.

// A stamp travels with each message. Hubs pass it on unread.
type stamp struct {
	id command.MessageID
	// age is zero in a first attempt, and in a repeat the time since that.
	age time.Duration
}

const stampBytes = 24

func (s stamp) isRepeat() bool { return s.age != 0 }

func (s stamp) encode() (wire [stampBytes]byte) {
	binary.LittleEndian.PutUint64(wire[:], s.id.Source)
	binary.LittleEndian.PutUint64(wire[8:], s.id.Number)
	binary.LittleEndian.PutUint64(wire[16:], uint64(s.age))
	return wire
}

func decodeStamp(wire []byte) stamp {
	word := binary.LittleEndian.Uint64
	return stamp{command.MessageID{Source: word(wire), Number: word(wire[8:])}, time.Duration(word(wire[16:]))}
}

const (
	// A relay remembers between one and two generations of messages.
	generationSize = 1 << 15
	mostSources    = 1 << 16
)

// A duplicateFilter lets each message pass once. Where it has forgotten, it errs towards dropping.
type duplicateFilter struct {
	// These say of each message whether it came as a repeat.
	recent, older map[command.MessageID]bool
	forgotten     map[uint64]highestForgotten // by source
}

type highestForgotten struct{ ofAll, ofRepeats uint64 }

func (f *duplicateFilter) admit(s stamp) bool {
	// Only a repeat can have come ahead of a first attempt, so without failures nothing is dropped.
	floor := f.forgotten[s.id.Source].ofRepeats
	if s.isRepeat() {
		floor = f.forgotten[s.id.Source].ofAll
	}
	_, isRecent := f.recent[s.id]
	if _, isOlder := f.older[s.id]; isRecent || isOlder || s.id.Number <= floor {
		return false
	}
	if f.recent == nil || len(f.recent) == generationSize {
		f.forgetOlder()
	}
	f.recent[s.id] = s.isRepeat()
	return true
}

func (f *duplicateFilter) forgetOlder() {
	if f.forgotten == nil || len(f.forgotten) > mostSources { // nearly all are long gone
		f.forgotten = map[uint64]highestForgotten{}
	}
	for id, wasRepeat := range f.older {
		highest := f.forgotten[id.Source]
		if highest.ofAll = max(highest.ofAll, id.Number); wasRepeat {
			highest.ofRepeats = max(highest.ofRepeats, id.Number)
		}
		f.forgotten[id.Source] = highest
	}
	f.recent, f.older = map[command.MessageID]bool{}, f.recent
}

// An orderFilter drops a repeat that a later message has passed. A relay has not seen what was published before
// it had a subscriber, and a repeat's age is too rough to tell those messages from the first ones after.
type orderFilter struct {
	// These have the highest number that has passed in each lane.
	recent, older map[lane]uint64
}

// A lane's messages are sent in order.
type lane struct {
	source uint64
	slot   clustermap.Slot
}

func (f *orderFilter) admit(s stamp, channel []byte) bool {
	l := lane{s.id.Source, clustermap.SlotOf(channel)}
	if s.id.Number < max(f.recent[l], f.older[l]) {
		return !s.isRepeat()
	}
	if f.recent == nil || len(f.recent) == generationSize {
		f.recent, f.older = map[lane]uint64{}, f.recent
	}
	f.recent[l] = s.id.Number
	return true
}
