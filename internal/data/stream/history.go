package stream

import (
	"hash/maphash"
	"math"
)

// historyLength makes a History take 3 MiB at most. The notes that it drops are summed up for so many groups of streams.
const historyLength, historyGroups = 1 << 16, 1 << 12

var historySeed = maphash.MakeSeed()

// A History tells where a stream ended a while ago, for a read of $ that has been slow to arrive.
//
// Most IDs say when their entries were added. One that a client chose does not, nor one that continues an ID which is ahead of
// the time. So every replica notes the latest of those as it applies them. The notes are only in memory, and decide no
// entry's outcome. The zero value is ready.
type History struct {
	notes []addition
	// oldest is the index of the next note to be overwritten.
	oldest int
	// droppedAt has the time of the latest note that each group has lost. It is nil until one has.
	droppedAt []int64
}

type addition struct {
	key        uint64 // a hash of the stream's name
	at         int64
	before, id ID
}

// Note is told of each entry that is added to a stream, which ended at another ID before.
func (h *History) Note(key []byte, before, id ID, at int64) {
	if id.Time == uint64(at) {
		return
	}
	note := addition{maphash.Bytes(historySeed, key), at, before, id}
	if len(h.notes) < historyLength {
		h.notes = append(h.notes, note)
		return
	}
	if h.droppedAt == nil {
		h.droppedAt = make([]int64, historyGroups)
	}
	dropped := &h.notes[h.oldest]
	h.droppedAt[dropped.key%historyGroups] = max(h.droppedAt[dropped.key%historyGroups], dropped.at)
	*dropped, h.oldest = note, (h.oldest+1)%historyLength
}

// EndAt returns an ID that divides the entries which a stream had at some time from those added since, unless a note of one of
// those may be lacking. last is its end now, and notedSince the time after which its partition's entries have been seen.
func (h *History) EndAt(key []byte, last ID, at, now, notedSince int64) (_ ID, isKnown bool) {
	// A time in the future is that of a clock which was ahead, and its entry is older than the read.
	isSince := func(time int64) bool { return at < time && time <= now }
	hash := maphash.Bytes(historySeed, key)
	if isSince(notedSince) || h.droppedAt != nil && isSince(h.droppedAt[hash%historyGroups]) {
		return ID{}, false
	}
	// The entries between the nearest notes on either side are their own dates.
	var least ID
	most, mostBy := last, now
	for i := range h.notes { // from the newest
		note := &h.notes[(h.oldest+len(h.notes)-1-i)%len(h.notes)]
		if note.key != hash {
			continue
		}
		if !isSince(note.at) {
			if !most.Before(note.id) { // or else its stream has been deleted
				least = note.id
			}
			break
		}
		if note.before.Before(most) {
			most, mostBy = note.before, note.at
		}
	}
	if most.Time > uint64(at) && most.Time <= uint64(mostBy) {
		most = ID{uint64(at), math.MaxUint64}
	}
	return Later(least, most), true
}
