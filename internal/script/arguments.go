package script

import (
	"maps"
	"slices"

	lua "github.com/yuin/gopher-lua"
)

// A builtin is a function of a library. It pushes its results, and returns their number.
type builtin = func(*machine) int

type builtins map[string]builtin

// function makes a builtin a Lua function. A census finds what it keeps only among its upvalues.
func (m *machine) function(name string, body builtin, upvalues ...value) *lua.LFunction {
	return m.root.NewClosure(func(*lua.LState) int {
		m.builtin = name
		m.spend(builtinCost)
		if m.held > m.nextCensus {
			m.takeCensus()
		}
		return body(m)
	}, upvalues...)
}

// library returns a read-only table, whose fields are in the same order in every process.
func (m *machine) library(functions builtins, others map[string]value) *table {
	t := m.bareTable()
	for _, name := range slices.Sorted(maps.Keys(functions)) {
		t.add(text(name), m.function(name, functions[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(others)) {
		t.add(text(name), others[name])
	}
	t.readOnly = true
	return t
}

func (m *machine) give(results ...value) int {
	for _, result := range results {
		m.L.Push(result)
	}
	return len(results)
}

func (m *machine) arg(i int) value { return m.L.Get(i) }

func (m *machine) has(i int) bool { return m.arg(i) != lua.LNil }

func (m *machine) check(condition bool, i int, problem string) {
	if !condition {
		m.fail("bad argument #%d to '%s' (%s)", i, m.builtin, problem)
	}
}

func (m *machine) expect(condition bool, i int, kind string) {
	if condition {
		return
	}
	got := "no value"
	if i <= m.L.GetTop() {
		got = typeName(m.arg(i))
	}
	m.check(false, i, kind+" expected, got "+got)
}

func (m *machine) anyArg(i int) value {
	m.check(i <= m.L.GetTop(), i, "value expected")
	return m.arg(i)
}

func (m *machine) numberArg(i int) float64 {
	n, ok := m.toNumber(m.arg(i))
	m.expect(ok, i, "number")
	return n
}

// intArg is small enough that sums of a few can't overflow.
func (m *machine) intArg(i int) int {
	const most = 1 << 53
	return int(min(max(truncate(m.numberArg(i)), -most), most))
}

func (m *machine) intArgOr(i, otherwise int) int {
	if m.has(i) {
		return m.intArg(i)
	}
	return otherwise
}

func (m *machine) textArg(i int) string {
	s, ok := m.toText(m.arg(i))
	m.expect(ok, i, "string")
	return s
}

func (m *machine) tableArg(i int) *table {
	t := asTable(m.arg(i))
	m.expect(t != nil, i, "table")
	return t
}

func (m *machine) functionArg(i int) value {
	m.expect(m.arg(i).Type() == lua.LTFunction, i, "function")
	return m.arg(i)
}

func typeName(v value) string {
	if handle, ok := v.(*lua.LUserData); ok {
		switch handle.Value.(type) {
		case *table:
			return "table"
		case *coroutine:
			return "thread"
		}
	}
	return v.Type().String()
}
