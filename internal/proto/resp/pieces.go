package resp

import (
	"encoding/binary"
	"iter"
	"slices"
)

// Pieces cuts a neutral reply into runs of whole items of about some size, which render one after the other as the reply does.
// A longer bulk string is passed on in wire form. A piece is valid until the next.
func Pieces(reply []byte, size int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var piece []byte
		add := func(item []byte) bool {
			if piece = append(piece, item...); len(piece) < size {
				return true
			}
			full := piece
			piece = piece[:0]
			return yield(full)
		}
		addWire := func(text []byte) bool {
			piece = appendCount(piece, tagWire, len(text))
			return add(text)
		}
		for rest := reply; len(rest) > 0; {
			item := rest[:itemBytes(rest)]
			rest = rest[len(item):]
			if item[0] != tagBulk || len(item) <= size {
				if !add(item) {
					return
				}
				continue
			}
			text, _, _ := cutText(item[1:])
			parts := slices.AppendSeq([][]byte{appendNumberLine(nil, '$', int64(len(text)))}, slices.Chunk(text, size))
			for _, part := range append(parts, []byte("\r\n")) {
				if !addWire(part) {
					return
				}
			}
		}
		if len(piece) > 0 {
			yield(piece)
		}
	}
}

// itemBytes returns the length of the first item of a reply, which must be sound.
func itemBytes(reply []byte) int {
	switch reply[0] {
	case tagBulk, tagStatus, tagError, tagVerbatim, tagWire:
		_, rest, _ := cutText(reply[1:])
		return len(reply) - len(rest)
	case tagInt, tagArray, tagSet, tagMap, tagPairs:
		_, size := binary.Uvarint(reply[1:])
		return 1 + size
	case tagDouble:
		return 1 + 8
	}
	return 1
}
