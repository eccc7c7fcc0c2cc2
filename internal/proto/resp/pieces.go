package resp

import (
	"encoding/binary"
	"iter"
)

// A Cutter cuts a neutral reply into runs of whole items, which render one after the other as the reply does.
// A bulk string that is longer than a piece is passed on in wire form. The zero Cutter is done.
type Cutter struct {
	items []byte
	text  []byte // what is left of the long bulk string before them
}

// Cut returns a Cutter of a reply, which must not change until that is done.
func Cut(reply []byte) Cutter { return Cutter{items: reply} }

// Done reports whether all of the reply has been passed on.
func (c *Cutter) Done() bool { return len(c.items) == 0 && len(c.text) == 0 }

// Next adds to a piece until that has about some size, or the reply ends.
func (c *Cutter) Next(piece []byte, size int) []byte {
	for len(piece) < size && !c.Done() {
		if len(c.text) > 0 {
			part := c.text[:min(len(c.text), size-len(piece))]
			piece, c.text = appendWire(piece, part), c.text[len(part):]
			if len(c.text) == 0 {
				piece = appendWire(piece, []byte("\r\n"))
			}
			continue
		}
		item := c.items[:min(max(itemBytes(c.items), 1), len(c.items))]
		c.items = c.items[len(item):]
		if item[0] == tagBulk && len(item) > size {
			if c.text, _, _ = cutText(item[1:]); len(c.text) > 0 {
				piece = appendWire(piece, appendNumberLine(nil, '$', int64(len(c.text))))
				continue
			}
		}
		piece = append(piece, item...)
	}
	return piece
}

func appendWire(piece, text []byte) []byte {
	return append(appendCount(piece, tagWire, len(text)), text...)
}

// Pieces yields all that a Cutter makes of a reply. A piece is valid until the next.
func Pieces(reply []byte, size int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var piece []byte
		for rest := Cut(reply); !rest.Done(); {
			if piece = rest.Next(piece[:0], size); !yield(piece) {
				return
			}
		}
	}
}

// itemBytes returns the length of the first item of a reply, or any number if that is damaged.
func itemBytes(reply []byte) int {
	switch reply[0] {
	case tagBulk, tagStatus, tagError, tagVerbatim, tagBigNumber, tagWire:
		_, rest, _ := cutText(reply[1:])
		return len(reply) - len(rest)
	case tagInt, tagBoolean, tagArray, tagSet, tagMap, tagPairs, tagNamedList:
		_, size := binary.Uvarint(reply[1:])
		return 1 + size
	case tagDouble:
		return 1 + 8
	}
	return 1
}
