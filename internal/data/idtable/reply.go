package idtable

import (
	"bytes"
	"iter"
	"slices"

	"lanternfall.example/tallow/internal/proto/resp"
)

// PartBytes is the size of the parts in which a very long reply is stored. Pebble would hold one such
// value several times over whenever it writes it. Every part but the last has exactly this size.
const PartBytes = 1 << 20

// A Reply is a stored one. If it was too long for a page, it may have yet to be read or put together. A nil one is empty.
type Reply struct {
	bytes []byte
	parts [][]byte
	// side is set if the reply must be read there.
	side   Reader
	slice  slice
	digest Digest
}

// AtHand reports whether Bytes takes no time. Otherwise any goroutine may call that, and owns the result.
func (r *Reply) AtHand() bool { return r == nil || r.side == nil && r.parts == nil }

// Bytes returns the reply, which must not be modified if it was at hand.
func (r *Reply) Bytes() ([]byte, error) {
	if r == nil {
		return nil, nil
	}
	switch {
	case r.side != nil:
		return readReply(r.side, r.slice, r.digest)
	case r.parts != nil:
		return slices.Concat(r.parts...), nil
	}
	return r.bytes, nil
}

// Parts yields the keys and values in which a reply of 254 parts at most is stored.
func (r Request) Parts(reply []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, part []byte) bool) {
		first := appendKey(nil, sliceOf(r.Time), replyKind, r.Digest[:])
		key, number := first, byte(0)
		for part := range slices.Chunk(reply, PartBytes) {
			if !yield(key, part) {
				return
			}
			number++
			key = append(slices.Clip(first), number)
		}
	}
}

// laterParts spans all but the first part of the reply with a key.
func laterParts(key []byte) (from, to []byte) { return append(slices.Clip(key), 1), prefixEnd(key) }

// SpansOneReply reports whether a Writer's range that starts at a key lies within one reply, and so has few keys if any.
func SpansOneReply(from []byte) bool { return len(from) > keyPrefixBytes+digestBytes }

// readReply returns a reply that was stored apart from its page.
func readReply(side Reader, s slice, digest Digest) ([]byte, error) {
	var parts [][]byte
	key := appendKey(nil, s, replyKind, digest[:])
	err := side.Scan(key, prefixEnd(key), func(_, part []byte) bool {
		parts = append(parts, bytes.Clone(part))
		return len(part) == PartBytes
	})
	switch {
	case err != nil:
		return nil, err
	case len(parts) == 0:
		return nil, ErrCorrupt
	case len(parts) == 1:
		return parts[0], nil
	}
	return slices.Concat(parts...), nil
}

// DroppedReply stands in for a reply that is no longer kept. It is no refusal, since the write has run.
var DroppedReply = resp.AppendError(nil, "DROPPED the write has run, and its reply is no longer kept")
