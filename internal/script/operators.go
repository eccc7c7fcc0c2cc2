package script

import (
	"math"

	lua "github.com/yuin/gopher-lua"
)

// The rewritten tree calls these globals, whose names no script can spell.
const (
	helperStore   = "(store)"
	helperConcat  = "(concat)"
	helperModulo  = "(modulo)"
	helperPower   = "(power)"
	helperWeigh   = "(weigh)"
	helperBound   = "(bound)"
	helperClosure = "(closure)"
	helperList    = "(list)"
	helperRecord  = "(record)"
	helperMerge   = "(merge)"
	helperVarargs = "(varargs)"
	helperSpread  = "(spread)"
	globalsName   = "(globals)"
)

// maxIndirections bounds a chain of __index or __newindex tables.
const maxIndirections = 100

// openOperators gives all types one metatable, so that the virtual machine itself handles only numbers and calls.
func (m *machine) openOperators() {
	m.operators = m.root.NewTable()
	for event, operator := range (builtins{
		"__index": func(m *machine) int { return m.give(m.index(m.arg(1), m.arg(2))) },
		"__call":  (*machine).callObject,
		"__len":   (*machine).lengthOperator,
		"__add":   arithmetic("__add", 0, func(a, b float64) float64 { return a + b }),
		"__sub":   arithmetic("__sub", 0, func(a, b float64) float64 { return a - b }),
		"__mul":   arithmetic("__mul", 0, func(a, b float64) float64 { return a * b }),
		"__div":   arithmetic("__div", 0, func(a, b float64) float64 { return a / b }),
		"__unm":   arithmetic("__unm", 0, func(a, _ float64) float64 { return -a }),
		"__eq":    (*machine).equal,
		"__lt":    func(m *machine) int { return m.give(lua.LBool(m.less(m.arg(1), m.arg(2)))) },
		"__le":    (*machine).lessOrEqual,
	}) {
		m.operators.RawSetString(event, m.function(event, operator))
	}
	for _, sample := range []value{lua.LNil, lua.LTrue, number(0), text(""), m.entry} {
		m.root.SetMetatable(sample, m.operators)
	}
	for name, helper := range (builtins{
		helperStore:   (*machine).store,
		helperConcat:  (*machine).concat,
		helperModulo:  arithmetic("__mod", 0, func(a, b float64) float64 { return a - float64(math.Floor(a/b)*b) }),
		helperPower:   arithmetic("__pow", seriesCost, pow),
		helperWeigh:   (*machine).weighOperand,
		helperBound:   (*machine).loopBound,
		helperClosure: func(m *machine) int { m.noteClosure(m.arg(1).(*lua.LFunction)); return 1 },
		helperList:    func(m *machine) int { return m.give(m.listOfArguments().value()) },
		helperRecord:  (*machine).recordOfArguments,
		helperMerge:   (*machine).merge,
		helperVarargs: (*machine).varargs,
		helperSpread:  (*machine).spread,
	}) {
		m.root.Env.RawSetString(name, m.function(name, helper))
	}
}

// handler returns a value's metamethod, or nil.
func handler(v, event value) value {
	if t := asTable(v); t != nil && t.meta != nil {
		if found := t.meta.get(event); found != lua.LNil {
			return found
		}
	}
	return nil
}

func eitherHandler(a, b, event value) value {
	if found := handler(a, event); found != nil {
		return found
	}
	return handler(b, event)
}

func sharedHandler(a, b, event value) value {
	if found := handler(a, event); found != nil && found.Type() != lua.LTString && found == handler(b, event) {
		return found
	}
	return nil
}

func (m *machine) index(object, key value) value {
	for range maxIndirections {
		t := asTable(object)
		if t == nil {
			if object.Type() != lua.LTString {
				m.fail("attempt to index a %s value", typeName(object))
			}
			t = m.strings
		}
		found := m.get(t, key)
		if t.meta == nil || found != lua.LNil {
			return found
		}
		next := handler(object, text("__index"))
		if next == nil {
			return found
		}
		if next.Type() == lua.LTFunction {
			return m.call(next, object, key)
		}
		m.spend(builtinCost)
		object = next
	}
	m.fail("loop in gettable")
	return nil
}

func (m *machine) store() int {
	object, key, v := m.arg(1), m.arg(2), m.arg(3)
	for range maxIndirections {
		t := asTable(object)
		if t == nil {
			m.fail("attempt to index a %s value", typeName(object))
		}
		next := handler(object, text("__newindex"))
		if next == nil || m.get(t, key) != lua.LNil {
			m.put(t, key, v)
			return 0
		}
		if next.Type() == lua.LTFunction {
			m.call(next, object, key, v)
			return 0
		}
		m.spend(builtinCost)
		object = next
	}
	m.fail("loop in settable")
	return 0
}

// callObject is the call of anything but a function.
func (m *machine) callObject() int {
	function := handler(m.arg(1), text("__call"))
	if function == nil || function.Type() != lua.LTFunction {
		frame, _ := m.L.GetStack(0)
		_, _ = m.L.GetInfo("n", frame, nil) // it fails only for other letters
		m.spend(m.program.tokens / 16)      // the name is searched for among the function's calls
		if kind := m.program.callees[frame.Name]; kind != "" {
			m.fail("attempt to call %s '%s' (a %s value)", kind, frame.Name, typeName(m.arg(1)))
		}
		m.fail("attempt to call a %s value", typeName(m.arg(1)))
	}
	m.nest()
	m.L.Insert(function, 1)
	m.L.Call(m.L.GetTop()-1, lua.MultRet)
	m.nesting--
	return m.L.GetTop()
}

func arithmetic(name text, cost int, operate func(a, b float64) float64) builtin {
	event := value(name)
	return func(m *machine) int {
		left, right := m.arg(1), m.arg(-1)
		a, leftIsNumber := m.toNumber(left)
		b, rightIsNumber := m.toNumber(right)
		if leftIsNumber && rightIsNumber {
			m.spend(cost)
			return m.give(number(operate(a, b)))
		}
		function := eitherHandler(left, right, event)
		if function == nil {
			if leftIsNumber {
				left = right
			}
			m.fail("attempt to perform arithmetic on a %s value", typeName(left))
		}
		return m.give(m.call(function, left, right))
	}
}

func (m *machine) lengthOperator() int {
	t := asTable(m.arg(1))
	if t == nil {
		m.fail("attempt to get length of a %s value", typeName(m.arg(1)))
	}
	return m.give(number(t.length()))
}

func (m *machine) equal() int {
	a, b := m.arg(1), m.arg(2)
	function := sharedHandler(a, b, text("__eq"))
	return m.give(lua.LBool(function != nil && lua.LVAsBool(m.call(function, a, b))))
}

func (m *machine) less(a, b value) bool {
	switch a := a.(type) {
	case number:
		if b, ok := b.(number); ok {
			return a < b
		}
	case text:
		if b, ok := b.(text); ok {
			m.spendOn(min(len(a), len(b)))
			return a < b
		}
	}
	function := sharedHandler(a, b, text("__lt"))
	if function == nil {
		if typeName(a) == typeName(b) {
			m.fail("attempt to compare two %s values", typeName(a))
		}
		m.fail("attempt to compare %s with %s", typeName(a), typeName(b))
	}
	return lua.LVAsBool(m.call(function, a, b))
}

func (m *machine) lessOrEqual() int {
	a, b := m.arg(1), m.arg(2)
	if function := sharedHandler(a, b, text("__le")); function != nil {
		return m.give(m.call(function, a, b))
	}
	return m.give(lua.LBool(!m.less(b, a)))
}

// weighOperand precedes a comparison, which the virtual machine makes byte by byte.
func (m *machine) weighOperand() int {
	if s, ok := m.arg(1).(text); ok {
		m.spendOn(4 * len(s))
	}
	return 1
}

func (m *machine) loopBound() int {
	bound, ok := m.toNumber(m.arg(2))
	if !ok {
		m.fail("'for' %s must be a number", m.arg(1).String())
	}
	return m.give(number(bound))
}

// concat joins its arguments from the right, a run of strings and numbers at a time.
func (m *machine) concat() int {
	for last := m.L.GetTop(); last > 1; last = m.L.GetTop() {
		first := last + 1
		for first > 1 && lua.LVCanConvToString(m.arg(first-1)) {
			first--
		}
		if first < last {
			parts := make([]string, 0, maxHelperArguments)
			for i := first; i <= last; i++ {
				parts = append(parts, m.textArg(i))
			}
			m.L.Replace(first, m.join(parts...))
			m.L.SetTop(first)
			continue
		}
		left, right := m.arg(last-1), m.arg(last)
		function := eitherHandler(left, right, text("__concat"))
		if function == nil {
			if lua.LVCanConvToString(left) {
				left = right
			}
			m.fail("attempt to concatenate a %s value", typeName(left))
		}
		m.L.Replace(last-1, m.call(function, left, right))
		m.L.SetTop(last - 1)
	}
	return 1
}

func (m *machine) listOfArguments() *table {
	t := m.newTable(m.L.GetTop())
	for i := range m.L.GetTop() {
		t.array = append(t.array, detached(m.arg(i+1)))
	}
	return t
}

func (m *machine) recordOfArguments() int {
	t := m.newTable(0)
	t.entries = make([]entry, 0, m.L.GetTop()/2)
	for i := 1; i < m.L.GetTop(); i += 2 {
		m.put(t, m.arg(i), m.arg(i+1))
	}
	return m.give(t.value())
}

// merge joins the parts of a constructor. Each follows the name of the helper that made it, or of this one if it is a list of further parts.
func (m *machine) merge() int {
	whole, keyed := m.newTable(0), []*table(nil)
	var gather func(parts []value)
	gather = func(parts []value) {
		for i := 0; i < len(parts); i += 2 {
			switch part := asTable(parts[i+1]); parts[i] {
			case text(helperRecord):
				keyed = append(keyed, part)
			case text(helperList):
				m.allocate(slotBytes * len(part.array))
				whole.array = append(whole.array, part.array...)
			default:
				gather(part.array)
			}
		}
	}
	gather(m.listOfArguments().array)
	listed := len(whole.array)
	for _, part := range keyed {
		for key, v := range m.all(part) {
			if index := indexOf(key); index == 0 || index > listed {
				m.put(whole, key, v)
			}
		}
	}
	return m.give(whole.value())
}

// varargs makes the table that Lua 5.0 called arg.
func (m *machine) varargs() int {
	t := m.listOfArguments()
	m.put(t, text("n"), number(len(t.array)))
	return m.give(t.value())
}

// spread returns all the values of a constructor, with any nils at its end.
func (m *machine) spread() int {
	values := asTable(m.arg(1)).array
	m.spend(len(values))
	return m.give(values...)
}
