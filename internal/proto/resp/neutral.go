package resp

import (
	"encoding/binary"
	"math"
)

// A NeutralItem is an Item of a neutral reply. A Double has its value in Float, and no text.
type NeutralItem struct {
	Item
	Float float64
}

var textOfOK = []byte("OK")

// CutNeutral returns the first item of a sound neutral reply, as a client of some protocol would see it, and the rest.
func CutNeutral(reply []byte, protocol Protocol) (item NeutralItem, rest []byte) {
	tag, body, rest := reply[0], reply[1:], reply[itemBytes(reply):]
	item.Kind = Kind(tag)
	switch tag {
	case tagBulk, tagStatus, tagError:
		item.Bytes, _, _ = cutText(body)
	case tagVerbatim, tagBigNumber:
		item.Kind = Bulk
		item.Bytes, _, _ = cutText(body)
	case tagOK:
		item.Kind, item.Bytes = Status, textOfOK
	case tagInt, tagBoolean:
		item.Kind = Int
		item.Int, _ = binary.Varint(body)
	case tagDouble:
		item.Float = math.Float64frombits(binary.LittleEndian.Uint64(body))
	case tagNullArray:
		item.Kind = Null
	case tagPair, tagNamed:
		if isFlat := (tag == tagNamed) == (protocol == RESP3); isFlat {
			return CutNeutral(rest, protocol)
		}
		item.Kind, item.Children = Array, 2
	case tagArray, tagSet, tagMap, tagPairs, tagNamedList:
		count, _ := binary.Uvarint(body)
		var header [24]byte
		rendered, _ := ParseItem(renderHeader(header[:0], tag, int64(count), protocol))
		item.Kind, item.Children = rendered.Kind, rendered.Children
	}
	return item, rest
}
