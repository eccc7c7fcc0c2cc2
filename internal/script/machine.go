package script

import (
	"context"
	"slices"

	lua "github.com/yuin/gopher-lua"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

type (
	value  = lua.LValue
	number = lua.LNumber
	text   = lua.LString
)

// A machine runs one script at a time. Scripts can change nothing in it that outlives them.
type machine struct {
	// Context lets the machine be its threads' context, whose Done they call before each instruction.
	context.Context
	session

	// root holds what the threads share, and runs nothing.
	root           *lua.LState
	main           *lua.LState
	idleThreads    []*lua.LState
	threadLevel    clustermap.Level // that main and idleThreads were made for
	entry          *lua.LFunction
	operators      *lua.LTable
	keys, args     *table
	strings        *table
	stringsMeta    *table
	null           *lua.LUserData
	command        command.Command
	words          [][]byte
	wordBytes, out []byte
}

// A session is the state of one run.
type session struct {
	meter
	// L is the thread that runs now, and threads are all that are under way, which excludes suspended coroutines.
	L       *lua.LState
	threads []*lua.LState
	host    Host
	// inHost says that a panic is the host's.
	inHost  bool
	program *Program
	input   [2][][]byte // KEYS and ARGV
	// forbidden marks the commands that a read-only script is refused.
	forbidden command.Flags
	logs      bool
	guard     guard
	protocol  resp.Protocol
	random    rand48
	onDraw    func()
	json      jsonSettings
	// builtin names the library function that was entered last.
	builtin string
	// nesting counts the calls of Lua from Go that are under way.
	nesting    int
	identities map[value]int
	identified []value // the keys of identities, in order
	// coroutines are those that have started and not ended.
	coroutines   []*coroutine
	running      *coroutine
	registration registration
}

func newMachine(forLibraries bool) *machine {
	m := &machine{Context: context.Background()}
	m.root = lua.NewState(lua.Options{SkipOpenLibs: true, RegistrySize: 128, CallStackSize: 1})
	m.root.G.MainThread = m.root
	m.entry = &lua.LFunction{Env: m.root.Env}
	m.openOperators()
	m.keys, m.args = m.bareTable(), m.bareTable()
	m.null = &lua.LUserData{Metatable: m.operators}
	m.openGlobals(forLibraries)
	return m
}

func (m *machine) begin(host Host, p *Program, request *Request) {
	if m.threadLevel != p.level {
		m.main, m.idleThreads, m.threadLevel = nil, nil, p.level
	}
	if m.main == nil {
		m.main = m.newThread(mainThread)
	}
	m.L, m.threads = m.main, append(m.threads, m.main)
	m.host, m.program, m.protocol = host, p, resp.RESP2
	m.forbidden, m.logs = p.forbidden(request), request.Logs
	m.guard = guard{encoded: request.Restrictions, onDenial: request.OnDenial}
	m.meter, m.json = freshMeter, defaultJSON
	m.mostUpvalues = p.mostUpvalues
	m.random.seed(int32(request.Seed>>32 ^ request.Seed*0x9e3779b1))
	m.onDraw, m.registration.onRegister = request.OnDraw, request.onRegister
	m.input = [...][][]byte{request.Keys, request.Args}
}

// run returns the script's reply.
func (m *machine) run() []byte {
	if m.program.isLibrary {
		return m.runFunction()
	}
	m.fillInput()
	m.entry.Proto = m.program.proto
	thread := m.main
	m.main = nil // unless it ends well
	return m.runOn(thread, m.entry)
}

func (m *machine) fillInput() {
	m.fill(m.args, m.input[1], m.fill(m.keys, m.input[0], make([]byte, 0, usualInputBytes)))
}

// runOn calls a function on the main thread, and returns its result as a reply.
func (m *machine) runOn(thread *lua.LState, function value, args ...value) []byte {
	failure := m.attempt(func() {
		thread.Push(function)
		thread.Call(m.give(args...), 1)
	})
	if failure != nil {
		return m.replyToFailure(failure)
	}
	result := m.pop()
	if !m.hasLargeStack {
		m.main = thread
	}
	return m.replyTo(result)
}

const usualInputBytes = 64

// fill puts the words that fit there into spare, which saves each an allocation.
func (m *machine) fill(t *table, words [][]byte, spare []byte) (rest []byte) {
	m.allocate(len(words) * slotBytes)
	t.array = grown(m, t.array, len(words))
	for _, word := range words {
		if len(word) > cap(spare) {
			t.array = append(t.array, m.textOf(word))
		} else {
			spare = append(spare, word...)
			t.array, spare = append(t.array, m.finish(spare)), spare[len(spare):]
		}
	}
	return spare
}

// keptBytes is the largest buffer that outlives a run.
const keptBytes = 16 << 10

func (m *machine) end() {
	m.stopCoroutines()
	m.idleThreads = slices.Delete(m.idleThreads, min(len(m.idleThreads), maxIdleThreads), len(m.idleThreads))
	if m.charged > leastGarbage || len(m.extraSlots) > 0 { // their stacks or their returned frames may hold much
		m.main, m.idleThreads = nil, nil
	}
	for _, t := range [...]*table{m.keys, m.args} {
		*t = table{handle: t.handle, array: emptied(t.array, keptBytes/slotBytes)}
	}
	m.session, m.entry.Proto, m.command = session{threads: emptied(m.threads, maxNesting)}, nil, command.Command{}
	m.words = emptied(m.words, 16)
	if cap(m.wordBytes)+cap(m.out) > keptBytes {
		m.wordBytes, m.out, m.words = nil, nil, nil
	}
}

func emptied[T any](list []T, most int) []T {
	if cap(list) > most {
		return nil
	}
	clear(list)
	return list[:0]
}
