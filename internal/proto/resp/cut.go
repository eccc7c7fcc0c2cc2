package resp

import (
	"encoding/binary"
	"slices"
)

// CutValue splits the first whole value, with all its elements, off some neutral replies.
func CutValue(replies []byte) (value, rest []byte, ok bool) {
	rest = replies
	for wanted := 1; wanted > 0; wanted-- {
		var elements int
		if elements, rest, ok = skipItem(rest); !ok {
			return nil, nil, false
		}
		wanted += elements
	}
	return replies[:len(replies)-len(rest)], rest, true
}

// skipItem passes over one item, and returns how many values belong under it.
func skipItem(items []byte) (elements int, rest []byte, ok bool) {
	if len(items) == 0 {
		return 0, nil, false
	}
	switch tag, body := items[0], items[1:]; tag {
	case tagBulk, tagStatus, tagError, tagVerbatim, tagBigNumber:
		_, rest, ok = cutText(body)
		return 0, rest, ok
	case tagInt, tagBoolean:
		_, size := binary.Varint(body)
		return 0, body[max(size, 0):], size > 0
	case tagDouble:
		return 0, body[min(len(body), 8):], len(body) >= 8
	case tagArray, tagSet, tagMap, tagPairs, tagNamedList:
		count, size := binary.Uvarint(body)
		ok = size > 0 && count <= uint64(len(body))
		if tag == tagMap {
			count *= 2
		}
		return int(count), body[max(size, 0):], ok
	case tagPair, tagNamed:
		return 2, body, true
	case tagNull, tagNullArray, tagOK:
		return 0, body, true
	}
	return 0, nil, false
}

// ArrayElements returns what follows the header of a neutral array, and false for any other reply.
func ArrayElements(reply []byte) (elements []byte, isArray bool) {
	_, elements, ok := skipItem(reply)
	return elements, ok && reply[0] == tagArray
}

// CutNamedList returns the count and the values of a reply that is a named list or a null.
func CutNamedList(reply []byte) (count int, values []byte) {
	count, values, _ = skipItem(reply)
	return count, values
}

// WrapInBulk turns some text into a neutral bulk string, in its own memory if there is room.
func WrapInBulk(text []byte) []byte {
	var header [1 + binary.MaxVarintLen64]byte
	return slices.Insert(text, 0, StartBulk(header[:0], len(text))...)
}
