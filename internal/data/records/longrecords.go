package records

import (
	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/data/idtable"
)

// A list's element, a hash's value and a stored reply may take tens of milliseconds to copy.
// This file has a Tx copy them in pieces, and spares them the copies that could not pause.

const (
	// copiedOnCore is the most that is copied in one step.
	copiedOnCore = 128 * kibibyte
	// longestCached is the longest element that the cache takes.
	longestCached = 2 * mebibyte
	// LongReplyBytes is the size from which a reply is stored by PutReply.
	LongReplyBytes = max(largeChangeBytes, idtable.PartBytes)
)

// Append is append for a list that has the room. It may pause between the pieces of a long text.
func (tx *Tx) Append(list, text []byte) []byte {
	for len(text) > copiedOnCore {
		list, text = append(list, text[:copiedOnCore]...), text[copiedOnCore:]
		tx.StepOver(copiedOnCore)
	}
	return append(list, text...)
}

// IsLong reports whether a text should be copied only by Append.
func IsLong(text []byte) bool { return len(text) > copiedOnCore }

// fillLong gives a long value to a change that has just been made without one, and returns the copy.
func (tx *Tx) fillLong(number int32, value []byte) []byte {
	l := tx.changes.layer
	key := l.key(number)
	tx.NeedMemory(l.bytes() + int64(len(value)))
	l.arena = Grow(tx, l.arena, len(key)+len(value)+copiedOnCore) // or the next change would copy it all
	offset := len(l.arena)
	l.arena = tx.Append(append(l.arena, key...), value)
	c := &l.changes[number]
	c.offset, c.valueBytes, c.room = offset, int32(len(value)), int32(len(value))
	return l.record(number).Value
}

// PutReply writes the parts of a reply of LongReplyBytes or more, as the Tx's last changes.
// The change set then becomes a layer of its own, so the copies that are returned never change.
func (tx *Tx) PutReply(request idtable.Request, reply []byte) (parts [][]byte) {
	set := &tx.changes
	tx.NeedMemory(set.bytes() + int64(len(reply)))
	set.arena = Grow(tx, set.arena, len(reply)+2*copiedOnCore)
	for key, part := range request.Parts(reply) {
		tx.PutListed(tx.Home.RequestIDKey(nil, key), Present(nil))
		parts = append(parts, tx.fillLong(int32(len(set.changes)-1), part))
	}
	set.replyBytes = len(reply) / idtable.PartBytes * idtable.PartBytes
	return parts
}

// LoadLongThen is LoadThen for the reading or copying of a long element outside a Tx. One runs at a time, since each holds it whole.
func (s *Store) LoadLongThen(bytes int, read, done func()) {
	s.longLoaders.add(func() {
		buffers.MakeRoom(bytes)
		read()
		s.post(done)
	})
}
