package stream

import (
	"hash/maphash"
	"math"
)

// historyLength makes a History take 3 MiB at most.
const historyLength = 1 << 16

var historySeed = maphash.MakeSeed()

// A History tells where a stream ended a while ago, for a read of $ that has been slow to arrive.
//
// A generated ID says when its entry was added. An ID that a client chose does not, so every replica notes the latest of those
// as it applies them. The notes are only in memory, and decide no entry's outcome. The zero value is ready.
type History struct {
	notes []addition
	// oldest is the index of the next note to be overwritten.
	oldest int
}

type addition struct {
	key        uint64 // a hash of the stream's name
	at         int64
	before, id ID
}

// Note records that a stream, which ended at one ID, got an entry with a chosen one at some time.
func (h *History) Note(key []byte, before, id ID, at int64) {
	note := addition{maphash.Bytes(historySeed, key), at, before, id}
	if len(h.notes) < historyLength {
		h.notes = append(h.notes, note)
		return
	}
	h.notes[h.oldest], h.oldest = note, (h.oldest+1)%historyLength
}

// EndAt returns an ID that divides the entries which a stream had at some time from those added since. last is its end now.
func (h *History) EndAt(key []byte, last ID, at, now int64) ID {
	end, hash := last, maphash.Bytes(historySeed, key)
	if last.Time > uint64(at) && last.Time <= uint64(now) { // IDs in the future follow a chosen one, and tell no time
		end = ID{uint64(at), math.MaxUint64}
	}
	for i := range h.notes { // from the newest
		switch note := &h.notes[(h.oldest+len(h.notes)-1-i)%len(h.notes)]; {
		case note.key != hash:
		case note.at <= at || note.at > now: // it was added before, or by a clock that was ahead
			if last.Before(note.id) { // to a stream that has been deleted
				return end
			}
			return Later(end, note.id)
		case note.before.Before(end):
			end = note.before
		}
	}
	return end
}
