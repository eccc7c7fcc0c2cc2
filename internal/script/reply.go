package script

import (
	"fmt"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

const (
	// maxReplyDepth leaves room for the array of EXEC within what package resp parses.
	maxReplyDepth = 60
	// maxLineBytes bounds an error or a status, which can't be sent in pieces.
	maxLineBytes = 32 << 10
)

// fromReply converts the first value of a protocol-neutral reply.
func (m *machine) fromReply(reply []byte) (v value, rest []byte) {
	m.spend(builtinCost)
	item, rest := resp.CutNeutral(reply, m.protocol)
	switch item.Kind {
	case resp.Bulk:
		return m.textOf(item.Bytes), rest
	case resp.Int:
		return number(item.Int), rest
	case resp.Status:
		return m.record(text("ok"), m.textOf(item.Bytes)), rest
	case resp.Error:
		return m.record(text("err"), m.textOf(item.Bytes)), rest
	case resp.Double:
		if m.protocol == resp.RESP3 {
			return m.record(text("double"), number(item.Float)), rest
		}
		m.out = resp.FormatDouble(m.out[:0], item.Float)
		return m.textOf(m.out), rest
	case resp.Null:
		if m.protocol == resp.RESP3 {
			return lua.LNil, rest
		}
		return lua.LFalse, rest
	default:
		return m.fromAggregate(item.Kind, item.Children, rest)
	}
}

func (m *machine) fromAggregate(kind resp.Kind, children int, rest []byte) (value, []byte) {
	var key, element value
	if kind == resp.Array {
		t := m.newTable(children)
		for range children {
			element, rest = m.fromReply(rest)
			t.array = append(t.array, element)
		}
		return t.value(), rest
	}
	t := m.newTable(0)
	if kind == resp.Set {
		for range children {
			key, rest = m.fromReply(rest)
			m.put(t, key, lua.LTrue)
		}
		return m.record(text("set"), t.value()), rest
	}
	for range children / 2 {
		key, rest = m.fromReply(rest)
		element, rest = m.fromReply(rest)
		m.put(t, key, element)
	}
	return m.record(text("map"), t.value()), rest
}

// textField returns a field of a table, which may be nil, if that is a string.
func textField(t *table, name value) (string, bool) {
	if t == nil {
		return "", false
	}
	s, ok := t.get(name).(text)
	return string(s), ok
}

// asLine cuts a text where C would end it, or where it grows too long for one line.
func asLine(s string) string {
	s, _, _ = strings.Cut(s[:min(len(s), maxLineBytes)], "\x00")
	return s
}

func (m *machine) messageOf(failed *failure) string {
	message, ok := textField(asTable(failed.object), text("err"))
	if !ok {
		switch failed.object.Type() {
		case lua.LTString, lua.LTNumber:
			message, _ = m.toText(failed.object)
		case lua.LTNil, lua.LTBool:
			message = failed.object.String()
		default:
			message = "unknown error"
		}
		message = "ERR " + asLine(message)
	}
	return asLine(message)
}

func (m *machine) replyToFailure(failed *failure) []byte {
	message := m.messageOf(failed)
	if failed.at.chunk != "" {
		message += fmt.Sprintf(" script: on @%s:%d.", failed.at.chunk, failed.at.line)
	}
	return resp.AppendError(m.out[:0], m.ownError(message))
}

// ownError keeps clients from taking a script's error for the server's, and so from running the script again.
func (m *machine) ownError(message string) string {
	reply := string(command.ScriptError(message))
	invitesRetry := strings.HasPrefix(reply, "ERR max number of clients") || strings.HasPrefix(reply, "ERR this request ID ")
	if invitesRetry && m.program.level >= sinceErrorsInviteNoRetry {
		return command.ScriptFailed + reply
	}
	return reply
}

func (m *machine) replyTo(result value) []byte {
	if message, ok := textField(asTable(result), text("err")); ok {
		return resp.AppendError(m.out[:0], m.ownError(asLine(message)))
	}
	m.out = m.appendReply(m.out[:0], result, 0)
	return m.out
}

func (m *machine) appendReply(reply []byte, v value, depth int) []byte {
	const framingBytes = 8
	m.spend(2)
	m.allocate(framingBytes)
	reply = grown(m, reply, 2*framingBytes)
	switch v := v.(type) {
	case text:
		return write(m, resp.StartBulk(reply, len(v)), v)
	case number:
		return resp.AppendInt(reply, truncate(float64(v)))
	case lua.LBool:
		if m.protocol == resp.RESP3 {
			return resp.AppendBoolean(reply, bool(v))
		} else if v {
			return resp.AppendInt(reply, 1)
		}
	}
	t := asTable(v)
	switch {
	case t == nil:
		return resp.AppendNull(reply)
	case depth == maxReplyDepth:
		return m.appendLine(reply, resp.AppendError, "ERR reached lua stack limit")
	case len(t.entries) > 0:
		if tagged := m.appendTagged(reply, t, depth); tagged != nil {
			return tagged
		}
	}
	count := 0
	for ; count < len(t.array) && t.array[count] != lua.LNil; count++ {
		m.spend(1)
	}
	reply = resp.AppendArray(reply, count)
	for _, element := range t.array[:count] {
		reply = m.appendReply(reply, element, depth+1)
	}
	return reply
}

func (m *machine) appendLine(reply []byte, appendItem func([]byte, string) []byte, s string) []byte {
	s = asLine(s)
	m.allocate(len(s))
	return appendItem(grown(m, reply, len(s)), s)
}

// appendTagged converts a table such as {ok='OK'}. It returns nil for any other.
func (m *machine) appendTagged(reply []byte, t *table, depth int) []byte {
	m.spend(4 * builtinCost)
	if message, ok := textField(t, text("err")); ok {
		return m.appendLine(reply, resp.AppendError, message)
	}
	if status, ok := textField(t, text("ok")); ok {
		return m.appendLine(reply, resp.AppendStatus, status)
	}
	if n, ok := t.get(text("double")).(number); ok {
		return resp.AppendDouble(reply, canonical(float64(n)))
	}
	if digits, ok := textField(t, text("big_number")); ok {
		return m.appendLine(reply, resp.AppendBigNumber, digits)
	}
	if s, ok := textField(asTable(t.get(text("verbatim_string"))), text("string")); ok {
		m.allocate(len(s))
		return resp.AppendVerbatim(reply, s)
	}
	if fields := asTable(t.get(text("map"))); fields != nil {
		count, _ := m.shape(fields)
		reply = resp.AppendMap(reply, count)
		for key, v := range m.all(fields) {
			reply = m.appendReply(m.appendReply(reply, key, depth+1), v, depth+1)
		}
		return reply
	}
	if members := asTable(t.get(text("set"))); members != nil {
		count, _ := m.shape(members)
		reply = resp.AppendSet(reply, count)
		for member := range m.all(members) {
			reply = m.appendReply(reply, member, depth+1)
		}
		return reply
	}
	return nil
}
