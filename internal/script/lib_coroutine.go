package script

import (
	"iter"

	lua "github.com/yuin/gopher-lua"
)

// A coroutine runs on one of Go's own, through which the host's panics pass. gopher-lua's would swallow them.
type coroutine struct {
	handle lua.LUserData
	body   value
	status string
	// The fields below are set from its first resume until it ends.
	thread  *lua.LState
	resume  func() (struct{}, bool)
	stop    func()
	yield   func(struct{}) bool
	nesting int
	place   int // in machine.coroutines
	failed  *failure
	// passed moves the arguments of resume to its stack.
	passed func()
}

// abandoned is the panic that unwinds a coroutine which its script has left suspended.
type abandoned struct{}

func (m *machine) coroutineLibrary() *table {
	return m.library(builtins{
		"create": func(m *machine) int { return m.give(&m.newCoroutine().handle) },
		"status": func(m *machine) int { return m.give(text(m.coroutineArg().status)) },
		"resume": (*machine).resume, "yield": (*machine).yield, "wrap": (*machine).wrap,
		"running": func(m *machine) int {
			if m.running == nil {
				return m.give(lua.LNil)
			}
			return m.give(&m.running.handle)
		},
	}, nil)
}

func (m *machine) newCoroutine() *coroutine {
	body, ok := m.arg(1).(*lua.LFunction)
	m.check(ok && !body.IsG, 1, "Lua function expected")
	m.allocate(tableBytes)
	co := &coroutine{body: body, status: "suspended"}
	co.handle = lua.LUserData{Value: co, Metatable: m.operators}
	return co
}

func (m *machine) coroutineArg() *coroutine {
	m.check(typeName(m.arg(1)) == "thread", 1, "coroutine expected")
	return m.arg(1).(*lua.LUserData).Value.(*coroutine)
}

func (m *machine) resume() int {
	co := m.coroutineArg()
	m.L.Replace(1, lua.LTrue)
	if problem := m.switchTo(co, m.L.GetTop()-1); problem != nil {
		return m.give(lua.LFalse, problem)
	}
	return m.L.GetTop()
}

func (m *machine) wrap() int {
	co := m.newCoroutine()
	m.allocate(closureBytes + upvalueBytes)
	return m.give(m.function("wrap", func(m *machine) int {
		if problem := m.switchTo(co, m.L.GetTop()); problem != nil {
			if message, ok := m.toText(problem); ok {
				problem = m.join(m.where(1).prefix(), message)
			}
			m.raise(problem)
		}
		return m.L.GetTop()
	}, &co.handle))
}

// switchTo passes values from the top of the stack to a coroutine, and pushes what that yields or returns. It returns its error, if any.
func (m *machine) switchTo(co *coroutine, count int) (problem value) {
	const switchCost = 20
	if co.status != "suspended" {
		return m.join("cannot resume ", co.status, " coroutine")
	}
	m.spend(switchCost + count)
	if co.thread == nil {
		m.start(co)
	}
	caller, outer := m.L, m.running
	m.enter(co.thread)
	co.passed = func() { caller.XMoveTo(co.thread, count) }
	m.running, co.status, co.nesting = co, "running", m.nesting
	outer.become("normal")
	_, suspended := co.resume()
	outer.become("running")
	m.running, co.status = outer, "suspended"
	m.leave()
	thread, results := co.thread, co.thread.GetTop()
	if !suspended {
		defer m.discard(thread)
		failed := co.failed
		m.forget(co)
		*co = coroutine{handle: co.handle, status: "dead"}
		if failed != nil {
			return failed.object
		}
		results-- // for stackBottom
	}
	thread.XMoveTo(m.L, results)
	return nil
}

func (co *coroutine) become(status string) {
	if co != nil {
		co.status = status
	}
}

func (m *machine) start(co *coroutine) {
	m.nest() // so that it can't fail between here and its first frame
	m.nesting--
	m.allocate(threadBytes)
	co.thread, co.place = m.newThread(innerThread), len(m.coroutines)
	m.coroutines = append(m.coroutines, co)
	co.resume, co.stop = iter.Pull(func(yield func(struct{}) bool) {
		co.yield = yield
		co.thread.Push(co.body)
		if co.failed = m.attempt(co.passed); co.failed == nil {
			co.failed = m.callOn(co.thread, co.thread.GetTop()-2)
		}
	})
}

func (m *machine) forget(co *coroutine) {
	last := len(m.coroutines) - 1
	moved := m.coroutines[last]
	m.coroutines[co.place], moved.place = moved, co.place
	m.coroutines[last] = nil
	m.coroutines = m.coroutines[:last]
}

func (m *machine) yield() int {
	co := m.running
	if co == nil || co.nesting != m.nesting {
		m.raise(text("attempt to yield across metamethod/C-call boundary"))
	}
	if !co.yield(struct{}{}) {
		panic(abandoned{})
	}
	m.L.SetTop(0)
	co.passed()
	return m.L.GetTop()
}

func (m *machine) stopCoroutines() {
	for _, co := range m.coroutines {
		func() {
			defer func() { _ = recover() }() // abandoned
			co.stop()
		}()
	}
}
