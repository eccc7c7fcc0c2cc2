package script

import (
	"fmt"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"lanternfall.example/tallow/internal/proto/command"
)

// maxResults is the most values that a builtin returns.
const maxResults = 8000

func (m *machine) openGlobals(forLibraries bool) {
	m.strings = m.stringLibrary()
	m.stringsMeta = m.library(nil, map[string]value{"__index": m.strings.value()})
	server, next, step := m.serverLibrary(), m.function("next", (*machine).next), m.function("ipairs", (*machine).nextIndex)
	functions := builtins{
		"assert": (*machine).assert, "error": (*machine).error, "pcall": (*machine).pcall, "xpcall": (*machine).xpcall,
		"getmetatable": (*machine).getMetatable, "setmetatable": (*machine).setMetatable,
		"rawequal": (*machine).rawEqual, "rawset": (*machine).rawSet,
		"select": (*machine).selectArguments, "unpack": (*machine).unpack,
		"tonumber": (*machine).convertToNumber, "tostring": (*machine).convertToText,
		"load": (*machine).load, "loadstring": (*machine).loadString, "collectgarbage": (*machine).collectGarbage,
		"gcinfo": func(m *machine) int { return m.give(number(m.held >> 10)) },
		"rawget": func(m *machine) int { return m.give(m.get(m.tableArg(1), m.anyArg(2))) },
		"type":   func(m *machine) int { return m.give(text(typeName(m.anyArg(1)))) },
		"pairs":  func(m *machine) int { return m.give(next, m.tableArg(1).value(), lua.LNil) },
		"ipairs": func(m *machine) int { return m.give(step, m.tableArg(1).value(), number(0)) },
	}
	constants := map[string]value{
		"_VERSION": text("Lua 5.1"), "next": next,
		"redis": server.value(), "server": server.value(),
		"string": m.strings.value(), "table": m.tableLibrary().value(), "math": m.mathLibrary().value(),
		"coroutine": m.coroutineLibrary().value(), "os": m.library(builtins{"clock": (*machine).clock}, nil).value(),
		"bit": m.bitLibrary().value(), "struct": m.structLibrary().value(),
		"cjson": m.jsonLibrary(&m.json).value(), "cmsgpack": m.messagePackLibrary().value(),
	}
	if forLibraries {
		server.add(text("register_function"), m.function("register_function", (*machine).registerFunction))
	} else {
		constants["KEYS"], constants["ARGV"] = m.keys.value(), m.args.value()
	}
	globals := m.library(functions, constants)
	globals.add(text("_G"), globals.value())
	globals.meta = m.library(builtins{"__index": (*machine).missingGlobal}, nil)

	// The virtual machine reads globals from a table of its own kind, which no script can reach.
	environment := m.root.Env
	for _, e := range globals.entries {
		environment.RawSet(e.key, e.value)
	}
	environment.RawSetString(globalsName, globals.value())
	for _, name := range shortcuts {
		_, field, _ := strings.Cut(name, ".")
		environment.RawSetString(name, server.get(text(field)))
	}
	meta := m.root.NewTable()
	meta.RawSetString("__index", globals.meta.get(text("__index")))
	environment.Metatable = meta
}

func (m *machine) missingGlobal() int {
	m.fail("Script attempted to access nonexistent global variable '%s'", brief(m.textArg(2)))
	return 0
}

// clock counts steps, since replicas take different times.
func (m *machine) clock() int {
	const stepsPerSecond = 50e6
	return m.give(number(m.spent+stepsPerBatch-m.fuel) / stepsPerSecond)
}

func (m *machine) assert() int {
	if lua.LVIsFalse(m.anyArg(1)) {
		if m.has(2) {
			m.raise(m.join(m.where(1).prefix(), m.textArg(2)))
		}
		m.fail("assertion failed!")
	}
	return m.L.GetTop()
}

func (m *machine) error() int {
	object, level := m.arg(1), m.intArgOr(2, 1)
	if message, ok := m.toText(object); ok && level > 0 {
		object = m.join(m.where(level).prefix(), message)
	}
	m.raise(object)
	return 0
}

// pcall returns the error of a command as a string, as Valkey's does.
func (m *machine) pcall() int {
	m.anyArg(1)
	results, failed := m.protect(m.L.GetTop() - 1)
	if failed == nil {
		return results
	}
	if message, ok := textField(asTable(failed.object), text("err")); ok {
		return m.give(lua.LFalse, text(message))
	}
	return m.give(lua.LFalse, failed.object)
}

// xpcall runs the handler once the stack has been unwound. Without the debug library, no script can tell.
func (m *machine) xpcall() int {
	onError := m.anyArg(2)
	results, failed := m.protect(0)
	if failed == nil {
		return results
	}
	m.L.SetTop(0)
	m.give(onError, failed.object)
	if _, failed = m.protect(1); failed != nil {
		return m.give(lua.LFalse, text("error in error handling"))
	}
	return m.give(lua.LFalse, m.arg(4))
}

func (m *machine) getMetatable() int {
	object := m.anyArg(1)
	if shown := handler(object, text("__metatable")); shown != nil {
		return m.give(shown)
	}
	if t := asTable(object); t != nil && t.meta != nil {
		return m.give(t.meta.value())
	}
	if object.Type() == lua.LTString {
		return m.give(m.stringsMeta.value())
	}
	return m.give(lua.LNil)
}

func (m *machine) writableArg(i int) *table {
	t := m.tableArg(i)
	if t.readOnly {
		m.raise(text(errReadOnly))
	}
	return t
}

func (m *machine) setMetatable() int {
	t, meta := m.writableArg(1), asTable(m.arg(2))
	m.check(meta != nil || m.L.GetTop() >= 2 && !m.has(2), 2, "nil or table expected")
	if handler(t.value(), text("__metatable")) != nil {
		m.fail("cannot change a protected metatable")
	}
	t.meta = meta
	return m.give(t.value())
}

func (m *machine) rawEqual() int {
	m.weigh(m.anyArg(1))
	return m.give(lua.LBool(m.arg(1) == m.anyArg(2)))
}

func (m *machine) rawSet() int {
	m.put(m.writableArg(1), m.anyArg(2), m.anyArg(3))
	return m.give(m.arg(1))
}

func (m *machine) next() int {
	key, v := m.after(m.tableArg(1), m.arg(2))
	if key == lua.LNil {
		return m.give(key)
	}
	return m.give(key, v)
}

func (m *machine) nextIndex() int {
	i := m.intArg(2) + 1
	if v := m.tableArg(1).at(i); v != lua.LNil {
		return m.give(number(i), v)
	}
	return 0
}

func (m *machine) selectArguments() int {
	count := m.L.GetTop() - 1
	if s, ok := m.arg(1).(text); ok && strings.HasPrefix(string(s), "#") {
		return m.give(number(count))
	}
	first := m.intArg(1)
	if first < 0 {
		first += count + 1
	}
	m.check(first >= 1, 1, "index out of range")
	return max(count-first+1, 0)
}

func (m *machine) unpack() int {
	t := m.tableArg(1)
	first, last := m.intArgOr(2, 1), m.intArgOr(3, t.length())
	count := max(last-first+1, 0)
	if count >= maxResults {
		m.fail("too many results to unpack")
	}
	m.spend(count)
	for i := range count {
		m.L.Push(t.at(first + i))
	}
	return count
}

func (m *machine) convertToNumber() int {
	base := m.intArgOr(2, 10)
	if base == 10 {
		if n, ok := m.toNumber(m.anyArg(1)); ok {
			return m.give(number(n))
		}
		return m.give(lua.LNil)
	}
	m.spend(len(m.textArg(1)))
	m.check(base >= 2 && base <= 36, 2, "base out of range")
	digits, negative := strings.CutPrefix(strings.Trim(m.textArg(1), spaces), "-")
	if !negative {
		digits = strings.TrimPrefix(digits, "+")
	}
	if base == 16 && len(digits) > 2 && strings.EqualFold(digits[:2], "0x") {
		digits = digits[2:]
	}
	n, err := strconv.ParseUint(digits, base, 64)
	if err != nil && n == 0 {
		return m.give(lua.LNil)
	}
	if negative && err == nil {
		n = -n
	}
	return m.give(number(n))
}

func (m *machine) convertToText() int {
	v := m.anyArg(1)
	if function := handler(v, text("__tostring")); function != nil {
		return m.give(m.call(function, v))
	}
	switch v.Type() {
	case lua.LTString:
		return m.give(v)
	case lua.LTNumber:
		return m.give(m.join(m.textArg(1)))
	case lua.LTNil, lua.LTBool:
		return m.give(text(v.String()))
	default:
		return m.give(m.identify(v))
	}
}

// identify numbers objects in the order that they are asked about, where Lua shows their addresses.
func (m *machine) identify(object value) value {
	if object == m.null {
		return text("userdata: (nil)")
	}
	if m.identities == nil {
		m.identities = map[value]int{}
	}
	if m.identities[object] == 0 {
		m.allocate(entryBytes)
		m.identified = append(grown(m, m.identified, 1), object)
		m.identities[object] = len(m.identified)
	}
	m.spend(formatCost)
	return m.join(fmt.Sprintf("%s: 0x%08x", typeName(object), m.identities[object]))
}

func (m *machine) collectGarbage() int {
	if m.has(1) && m.textArg(1) == "count" {
		return m.give(number(m.held) / 1024)
	}
	return m.give(number(0))
}

func (m *machine) loadString() int {
	source := m.textArg(1)
	if m.has(2) {
		return m.compileChunk(source, m.textArg(2))
	}
	return m.compileChunk(source, source)
}

func (m *machine) load() int {
	var source []byte
	for reader := m.functionArg(1); len(source) <= command.MaxScriptBytes; {
		piece, _ := m.toText(m.callHolding(source, reader))
		if piece == "" {
			break
		}
		source = write(m, source, piece)
	}
	return m.compileChunk(string(source), "=(load)")
}

// callHolding is call for a builtin that has a buffer.
func (m *machine) callHolding(buffer []byte, function value, args ...value) value {
	m.pinned += len(buffer)
	result := m.call(function, args...)
	m.pinned -= len(buffer)
	return result
}

func (m *machine) compileChunk(source, name string) int {
	if len(source) > command.MaxScriptBytes {
		return m.give(lua.LNil, text("chunk is too long"))
	}
	if strings.HasPrefix(name, "=") || strings.HasPrefix(name, "@") {
		name = strings.Clone(brief(name[1:]))
	} else if line, _, _ := strings.Cut(name[:min(len(name), 43)], "\n"); line != name {
		name = `[string "` + line + `..."]`
	} else {
		name = `[string "` + line + `"]`
	}
	steps := CompileSteps(len(source))
	m.spend(4 * steps * stepsPerHostStep)
	var p *Program
	var err error
	level := m.program.level
	m.compute(steps, func() { p, err = compile(source, name, level) })
	m.spendFrom(sinceFullPrices, p.looks/looksPerStep)
	if err != nil {
		return m.give(lua.LNil, m.join(err.Error()))
	}
	m.allocate(p.size)
	m.lasting += p.size
	m.mostUpvalues = max(m.mostUpvalues, p.mostUpvalues)
	return m.give(m.root.NewFunctionFromProto(p.proto))
}
