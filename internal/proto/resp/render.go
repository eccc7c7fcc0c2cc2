package resp

import (
	"encoding/binary"
	"math"
	"strconv"
)

// Protocol is a version of RESP, as HELLO names it.
type Protocol uint8

// The protocols that a connection can speak.
const (
	RESP2 Protocol = 2
	RESP3 Protocol = 3
)

// damagedReply stands in for the rest of a reply that is not in the neutral
// format. The prefix is UNKNOWN because the command may well have run.
const damagedReply = "-UNKNOWN the reply is damaged\r\n"

// Render appends the wire form of a neutral reply to dst. The reply may be any
// run of whole items, such as one chunk of a streamed reply.
func Render(dst, reply []byte, protocol Protocol) []byte {
	for len(reply) > 0 {
		var ok bool
		if dst, reply, ok = renderItem(dst, reply[0], reply[1:], protocol); !ok {
			return append(dst, damagedReply...)
		}
	}
	return dst
}

func renderItem(dst []byte, tag byte, body []byte, protocol Protocol) (out, rest []byte, ok bool) {
	switch tag {
	case tagBulk, tagStatus, tagError, tagVerbatim, tagBigNumber, tagWire:
		text, rest, ok := cutText(body)
		if !ok {
			return dst, nil, false
		}
		return renderText(dst, tag, text, protocol), rest, true
	case tagInt, tagBoolean:
		n, size := binary.Varint(body)
		if size <= 0 {
			return dst, nil, false
		}
		if tag == tagBoolean && protocol == RESP3 {
			return append(dst, tagBoolean, "ft"[n&1], '\r', '\n'), body[size:], true
		}
		return AppendWireInt(dst, n), body[size:], true
	case tagDouble:
		if len(body) < 8 {
			return dst, nil, false
		}
		return renderDouble(dst, math.Float64frombits(binary.LittleEndian.Uint64(body)), protocol), body[8:], true
	case tagArray, tagSet, tagMap, tagPairs, tagNamedList:
		count, size := binary.Uvarint(body)
		if size <= 0 || count > math.MaxUint32 {
			return dst, nil, false
		}
		return renderHeader(dst, tag, int64(count), protocol), body[size:], true
	case tagPair:
		return append(dst, choose(protocol, "", "*2\r\n")...), body, true
	case tagNamed:
		return append(dst, choose(protocol, "*2\r\n", "")...), body, true
	case tagNull:
		return append(dst, choose(protocol, "$-1\r\n", "_\r\n")...), body, true
	case tagNullArray:
		return append(dst, choose(protocol, "*-1\r\n", "_\r\n")...), body, true
	case tagOK:
		return append(dst, "+OK\r\n"...), body, true
	}
	return dst, nil, false
}

func choose(protocol Protocol, resp2, resp3 string) string {
	if protocol == RESP3 {
		return resp3
	}
	return resp2
}

func cutText(body []byte) (text, rest []byte, ok bool) {
	length, size := binary.Uvarint(body)
	if size <= 0 || length > uint64(len(body)-size) {
		return nil, nil, false
	}
	end := size + int(length)
	return body[size:end], body[end:], true
}

func renderText(dst []byte, tag byte, text []byte, protocol Protocol) []byte {
	switch {
	case tag == tagWire:
		return append(dst, text...)
	case tag == tagStatus || tag == tagError || tag == tagBigNumber && protocol == RESP3:
		dst = append(dst, tag)
		for _, b := range text {
			if b == '\r' || b == '\n' {
				b = ' '
			}
			dst = append(dst, b)
		}
	case tag == tagVerbatim && protocol == RESP3:
		const format = "txt:"
		dst = appendNumberLine(dst, '=', int64(len(format)+len(text)))
		dst = append(append(dst, format...), text...)
	default:
		return AppendArgument(dst, text)
	}
	return append(dst, '\r', '\n')
}

func renderDouble(dst []byte, f float64, protocol Protocol) []byte {
	if protocol == RESP3 {
		return append(FormatDouble(append(dst, ','), f), '\r', '\n')
	}
	return AppendDoubleArgument(dst, f)
}

func renderHeader(dst []byte, tag byte, count int64, protocol Protocol) []byte {
	if protocol != RESP3 && (tag == tagMap || tag == tagPairs) {
		count *= 2
	}
	if protocol != RESP3 || tag == tagPairs {
		tag = tagArray
	} else if tag == tagNamedList {
		tag = tagMap
	}
	return appendNumberLine(dst, tag, count)
}

// AppendWireInt appends an integer in wire form, which both protocols share.
func AppendWireInt(dst []byte, n int64) []byte { return appendNumberLine(dst, ':', n) }

func appendNumberLine(dst []byte, kind byte, n int64) []byte {
	switch {
	case uint64(n) < 10:
		return append(dst, kind, '0'+byte(n), '\r', '\n')
	case uint64(n) < 100:
		return append(dst, kind, '0'+byte(n/10), '0'+byte(n%10), '\r', '\n')
	}
	return append(strconv.AppendInt(append(dst, kind), n, 10), '\r', '\n')
}
