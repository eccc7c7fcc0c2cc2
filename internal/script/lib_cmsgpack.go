package script

import (
	"errors"
	"math"

	"github.com/tinylib/msgp/msgp"
	lua "github.com/yuin/gopher-lua"
)

// Tables below maxPackedDepth are packed as nil, which also ends a cycle.
const maxPackedDepth, maxUnpackedDepth = 16, 1000

func (m *machine) messagePackLibrary() *table {
	return m.library(builtins{
		"pack":         (*machine).packMessages,
		"unpack":       func(m *machine) int { return m.unpackMessages(0, 0) },
		"unpack_one":   func(m *machine) int { return m.unpackMessages(1, m.intArgOr(2, 0)) },
		"unpack_limit": func(m *machine) int { return m.unpackMessages(m.intArg(2), m.intArgOr(3, 0)) },
	}, map[string]value{"_NAME": text("cmsgpack")})
}

func (m *machine) packMessages() int {
	m.check(m.L.GetTop() > 0, 0, "MessagePack pack needs input.")
	var buffer []byte
	for i := range m.L.GetTop() {
		buffer = m.appendMessage(buffer, m.arg(i+1), 0)
	}
	return m.give(m.finish(buffer))
}

func (m *machine) appendMessage(buffer []byte, v value, depth int) []byte {
	m.spend(2)
	m.allocate(msgp.Float64Size)
	buffer = grown(m, buffer, msgp.Float64Size)
	switch v := v.(type) {
	case text:
		m.allocate(len(v))
		return msgp.AppendString(grown(m, buffer, msgp.StringPrefixSize+len(v)), string(v))
	case lua.LBool:
		return msgp.AppendBool(buffer, bool(v))
	case number:
		return appendPackedNumber(buffer, float64(v))
	}
	t := asTable(v)
	if t == nil || depth == maxPackedDepth {
		return msgp.AppendNil(buffer)
	}
	count, highest := m.shape(t)
	if count == highest {
		buffer = msgp.AppendArrayHeader(buffer, uint32(count))
		for i := range count {
			buffer = m.appendMessage(buffer, t.at(i+1), depth+1)
		}
		return buffer
	}
	buffer = msgp.AppendMapHeader(buffer, uint32(count))
	for key, element := range m.all(t) {
		buffer = m.appendMessage(m.appendMessage(buffer, key, depth+1), element, depth+1)
	}
	return buffer
}

func appendPackedNumber(buffer []byte, n float64) []byte {
	switch whole := truncate(n); {
	case float64(whole) == n && whole >= 0:
		return msgp.AppendUint64(buffer, uint64(whole))
	case float64(whole) == n:
		return msgp.AppendInt64(buffer, whole)
	case float64(float32(n)) == n:
		return msgp.AppendFloat32(buffer, float32(n))
	}
	return msgp.AppendFloat64(buffer, canonical(n))
}

// unpackMessages returns the offset of the rest before the messages, unless it is asked for all.
func (m *machine) unpackMessages(limit, offset int) int {
	data, wantsAll := m.textArg(1), limit == 0 && offset == 0
	if offset < 0 || limit < 0 {
		m.fail("Invalid request to unpack with offset of %d and limit of %d.", offset, len(data))
	} else if offset > len(data) {
		m.fail("Start offset %d greater than input length %d.", offset, len(data))
	}
	if wantsAll {
		limit = math.MaxInt
	}
	u := unpacker{m, bytesOf(data)[offset:]}
	m.L.SetTop(1)
	for ; limit > 0 && len(u.rest) > 0; limit-- {
		m.give(u.message(0))
	}
	if wantsAll {
		return m.L.GetTop() - 1
	}
	m.L.Replace(1, number(offsetIf(len(u.rest) > 0, len(data)-len(u.rest))))
	return m.L.GetTop()
}

type unpacker struct {
	m    *machine
	rest []byte
}

func take[T any](u *unpacker, read func([]byte) (T, []byte, error)) T {
	result, rest, err := read(u.rest)
	if errors.Is(err, msgp.ErrShortBytes) {
		u.m.fail("Missing bytes in input.")
	} else if err != nil {
		u.m.fail("Bad data format in input.")
	}
	u.rest = rest
	return result
}

func (u *unpacker) message(depth int) value {
	if u.m.spend(builtinCost); depth > maxUnpackedDepth {
		u.m.fail("stack overflow (too many nested tables)")
	}
	switch msgp.NextType(u.rest) {
	case msgp.NilType:
		u.rest = u.rest[1:]
		return lua.LNil
	case msgp.BoolType:
		return lua.LBool(take(u, msgp.ReadBoolBytes))
	case msgp.IntType:
		return number(take(u, msgp.ReadInt64Bytes))
	case msgp.UintType:
		return number(take(u, msgp.ReadUint64Bytes))
	case msgp.Float32Type, msgp.Float64Type:
		return number(take(u, msgp.ReadFloat64Bytes))
	case msgp.ArrayType:
		t := u.m.newTable(0)
		for range take(u, msgp.ReadArrayHeaderBytes) {
			u.m.extend(t, u.message(depth+1))
		}
		return t.value()
	case msgp.MapType:
		t := u.m.newTable(0)
		for range take(u, msgp.ReadMapHeaderBytes) {
			u.m.put(t, u.message(depth+1), u.message(depth+1))
		}
		return t.value()
	default:
		return u.m.textOf(take(u, msgp.ReadStringZC))
	}
}
