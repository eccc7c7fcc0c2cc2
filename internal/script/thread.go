package script

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"lanternfall.example/tallow/internal/proto/command"
)

// gopher-lua's own protected call swallows every panic, and detaches the closures of the frames outside it from their
// variables. So each protected call and each coroutine gets a thread, which is thrown away if it fails.

// A threadSize bounds a stack. From Level5 it may grow past slots to mostSlots, and is charged for that.
type threadSize struct{ frames, slots, mostSlots int }

var (
	mainThread  = threadSize{frames: 16384, slots: 1 << 16, mostSlots: 1 << 19}
	innerThread = threadSize{frames: 512, slots: 1 << 14, mostSlots: 1 << 16}
)

const (
	// threadBytes is about the most that an inner thread takes, and threadCost the steps of making one.
	threadBytes, threadCost = 256 << 10, 1000
	mainThreadBytes         = 2 << 20
	maxNesting              = 200
	// maxIdleThreads outlive a run.
	maxIdleThreads = 2
)

// stackBottom is in the first slot of every thread.
var stackBottom = &lua.LUserData{}

func (m *machine) newThread(size threadSize) *lua.LState {
	m.root.Options = lua.Options{
		CallStackSize: size.frames, MinimizeStackMemory: true,
		RegistrySize: 128, RegistryMaxSize: size.slots, RegistryGrowStep: size.slots / 32,
	}
	if m.threadLevel >= sinceLargerPrograms {
		m.root.Options.RegistryMaxSize, m.root.Options.RegistryGrowStep = size.mostSlots, size.slots/16
	}
	thread, _ := m.root.NewThread()
	thread.SetContext(m)
	shrinkNumberBlocks(thread)
	thread.Panic = func(l *lua.LState) {
		m.raise(text(machineErrors.Replace(l.Get(-1).String())))
	}
	thread.Push(stackBottom)
	return thread
}

// machineErrors gives Lua's words to the few errors that the virtual machine raises itself.
var machineErrors = strings.NewReplacer("registry overflow", "stack overflow", "a non-function object", "a table value")

// frameOverflow is the panic of a thread that is out of frames.
const frameOverflow = "lua callstack overflow"

// A failure is the panic of a Lua error.
type failure struct {
	object value
	at     position
}

// A stop is the panic that ends a script for good.
type stop command.Error

// refusalFor takes a panic that is not the host's. One of the interpreter is met by every replica alike,
// so it must cost only the script, and not the partition.
func refusalFor(cause any) command.Error {
	switch cause := cause.(type) {
	case nil:
		return ""
	case stop:
		return command.Error(cause)
	}
	slog.Error("the interpreter failed", "cause", cause, "stack", string(debug.Stack()))
	return command.ErrInternal + " in the Lua interpreter, so nothing was changed"
}

// attempt runs body, and returns the Lua error that ended it, if any. Other panics go on.
func (m *machine) attempt(body func()) (failed *failure) {
	nesting, pinned := m.nesting, m.pinned
	defer func() {
		if m.inHost {
			return
		}
		switch cause := recover().(type) {
		case nil:
			return
		case *failure:
			failed = cause
		default:
			if cause != frameOverflow {
				panic(cause)
			}
			failed = &failure{text(m.innermost().prefix() + "stack overflow"), m.innermost()}
		}
		m.nesting, m.pinned = nesting, pinned
	}()
	body()
	return nil
}

// callOn calls a function on another thread, and leaves its results there.
func (m *machine) callOn(thread *lua.LState, argumentCount int) *failure {
	failed := m.attempt(func() { thread.Call(argumentCount, lua.MultRet) })
	if failed != nil {
		m.spend(threadCost + innerThread.frames*m.drag)
		// Closures that outlive the thread must take their variables off its stack. Raising an error has them do so.
		thread.Panic = func(*lua.LState) {}
		thread.Error(text(""), 0)
	}
	return failed
}

// enter makes thread the one that runs, until leave.
func (m *machine) enter(thread *lua.LState) {
	m.nest()
	m.L, m.threads = thread, append(m.threads, thread)
}

func (m *machine) leave() {
	last := len(m.threads) - 1
	m.threads[last] = nil
	m.L, m.threads = m.threads[last-1], m.threads[:last]
	m.nesting--
}

func (m *machine) nest() {
	if m.nesting >= maxNesting {
		m.raise(text("C stack overflow"))
	}
	m.nesting++
}

// protect calls the running builtin's first argument with the count after it. If all goes well, it pushes true and the results.
func (m *machine) protect(count int) (results int, failed *failure) {
	var thread *lua.LState
	if last := len(m.idleThreads) - 1; last >= 0 {
		thread, m.idleThreads[last], m.idleThreads = m.idleThreads[last], nil, m.idleThreads[:last]
	} else {
		thread = m.newThread(innerThread)
	}
	if depth := len(m.threads); depth > m.deepest {
		m.deepest = depth
		m.allocate(threadBytes)
	}
	for i := range 1 + count {
		thread.Push(m.arg(1 + i))
	}
	m.enter(thread)
	failed = m.callOn(thread, count)
	m.leave()
	if failed != nil {
		m.discard(thread)
		return 0, failed
	}
	results = thread.GetTop()
	m.L.Push(lua.LTrue)
	thread.XMoveTo(m.L, results-1)
	m.idleThreads = append(m.idleThreads, thread) // which m.deepest pays for
	return results, nil
}

// call calls a function, and returns its first result.
func (m *machine) call(function value, args ...value) value {
	m.nest()
	m.L.Push(function)
	m.L.Call(m.give(args...), 1)
	m.nesting--
	return m.pop()
}

func (m *machine) pop() value {
	top := m.L.Get(-1)
	m.L.Pop(1)
	return top
}

// A position is a line of a chunk. The zero value stands for a builtin.
type position struct {
	chunk string
	line  int
}

func (p position) prefix() string {
	if p.chunk == "" {
		return ""
	}
	return fmt.Sprintf("%s:%d: ", p.chunk, p.line)
}

// where returns the position of a frame. Level 0 is the running function.
func (m *machine) where(level int) position { return positionIn(m.L, level) }

func positionIn(thread *lua.LState, level int) position {
	frame, ok := thread.GetStack(level)
	if ok {
		_, _ = thread.GetInfo("Sl", frame, nil) // it fails only for other letters
	}
	return position{frame.Source, frame.CurrentLine}
}

// innermost returns the position of the running function, or of its caller if it is a builtin.
func (m *machine) innermost() position {
	if at := m.where(0); at.chunk != "" {
		return at
	}
	return m.where(1)
}

func (m *machine) raise(object value) { panic(&failure{object, m.innermost()}) }

// fail raises a message that starts with the caller's position.
func (m *machine) fail(format string, args ...any) {
	m.raise(m.join(m.where(1).prefix(), fmt.Sprintf(format, args...)))
}
