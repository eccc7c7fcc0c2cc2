package script

import (
	"fmt"
	"runtime"
	"slices"
	"unsafe"

	lua "github.com/yuin/gopher-lua"

	"lanternfall.example/tallow/internal/base/buffers"
)

// MaxSteps bounds a script's own work. A step is one instruction, or about as much time in a builtin.
const MaxSteps = 100_000_000

var errTooLong = stop(fmt.Sprintf("OOM a script may run for %d steps at most, so it was stopped and nothing was changed; do less at a time", MaxSteps))

const (
	// The host hears of the steps in batches.
	stepsPerBatch, stepsPerHostStep = 512, 32
	builtinCost                     = 4
	// Copying, hashing or comparing so many bytes is a step.
	bytesPerStep = 32
	// longSteps take about a millisecond.
	longSteps = 1 << 15
)

// These are about the memory that each thing takes, beside its own bytes.
const (
	slotBytes    = 32
	textBytes    = 24
	entryBytes   = 112
	tableBytes   = 144
	closureBytes = 64
	upvalueBytes = 64
	// leastGarbage is what a script may allocate between two censuses, and hostGranule the least that the host is told of.
	leastGarbage, hostGranule = 2 << 20, 32 << 10
)

type meter struct {
	// fuel is what is left of the batch, and spent counts earlier ones.
	fuel, spent int
	// drag is the extra cost of each instruction. A return walks all variables that closures share with running functions.
	drag     int
	captured []*lua.Upvalue
	distinct int
	// mostUpvalues is the most of any function that the script could make.
	mostUpvalues int
	// detached says that the rest of the batch runs where it holds up nobody else.
	detached bool

	// held is what the last census found, and all that has been allocated since.
	held, charged, nextCensus int
	// pinned is what builtins hold, out of a census's sight, while they call the script.
	pinned int
	// lasting counts until the script ends: the chunks that it has compiled, and a large stack.
	lasting       int
	hasLargeStack bool
	// deepest is the most threads that have been under way.
	deepest int
	// extraSlots has the threads whose stacks have outgrown what each is charged anyway.
	extraSlots map[*lua.LState]int
}

var freshMeter = meter{fuel: stepsPerBatch, charged: hostGranule, nextCensus: leastGarbage}

// Done counts an instruction. One that passes many values on leaves them at the top of the stack.
func (m *machine) Done() <-chan struct{} {
	top := m.L.GetTop()
	m.spend(1 + m.drag + top/32 + top/256*64)
	return nil
}

// spend precedes the work that it pays for. If that is much, it need not pause.
func (m *machine) spend(steps int) {
	if m.fuel -= steps; m.fuel < 0 {
		m.refuel()
	}
}

func (m *machine) spendOn(bytes int) { m.spend(bytes / bytesPerStep) }

func (m *machine) refuel() {
	batch := stepsPerBatch - m.fuel
	m.fuel, m.spent = stepsPerBatch, m.spent+batch
	if m.spent > MaxSteps {
		panic(errTooLong)
	}
	m.inHost, m.detached = true, batch > longSteps || m.closureMayTakeLong()
	m.host.Step(batch / stepsPerHostStep)
	m.leaveHost()
	m.noteLargeStack()
	if m.program.level >= sinceLargerPrograms {
		m.noteExtraSlots()
	}
}

// leaveHost follows each call of the host, which ends a detachment.
func (m *machine) leaveHost() {
	if m.detached {
		m.host.Detach()
	}
	m.inHost = false
}

// expectWork precedes work that can't pause, and is paid for at another time.
func (m *machine) expectWork(steps int) {
	if steps > longSteps && !m.detached {
		m.inHost, m.detached = true, true
		m.leaveHost()
	}
}

func (m *machine) noteExtraSlots() {
	size := innerThread
	if len(m.threads) == 1 {
		size = mainThread
	}
	more := usedSlots(m.L) - size.slots - m.extraSlots[m.L]
	if more <= 0 {
		return
	}
	if m.extraSlots == nil {
		m.extraSlots = map[*lua.LState]int{}
	}
	m.extraSlots[m.L] += more
	growStackBy(m.L, size.slots)
	m.lasting, m.fuel = m.lasting+more*slotBytes, m.fuel-more*builtinCost
	m.charge(more * slotBytes)
}

// noteLargeStack charges for all that the main thread may take, once that may be more than a little.
func (m *machine) noteLargeStack() {
	const usualFrames, usualSlots = 64, 256
	if m.hasLargeStack || len(m.threads) > 1 {
		return
	}
	if _, isDeep := m.L.GetStack(usualFrames); isDeep || m.L.GetTop() > usualSlots {
		m.hasLargeStack = true
		m.lasting += mainThreadBytes
		m.charge(mainThreadBytes)
	}
}

// allocate precedes an allocation.
func (m *machine) allocate(bytes int) {
	m.charge(bytes)
	m.spendOn(bytes)
}

func (m *machine) charge(bytes int) {
	if m.held += bytes; m.held > m.charged {
		more := m.held - m.charged + hostGranule
		m.charged, m.inHost = m.charged+more, true
		m.host.Charge(int64(more))
		m.leaveHost()
	}
}

// compute runs work that can't pause, and that may outlast the script.
func (m *machine) compute(microseconds int, work func()) {
	m.inHost = true
	m.host.Compute(microseconds, work)
	m.leaveHost()
}

// grown is slices.Grow that leaves a long copy to the host.
func grown[T any](m *machine, list []T, more int) []T {
	if len(list)+more <= cap(list) {
		return list
	}
	if size := (len(list) + more) * int(unsafe.Sizeof(list[0])); size > 4*pieceBytes {
		var larger []T
		m.compute(size>>10, func() { larger = copied(list, len(list)+max(more, len(list)/4)) })
		return larger
	}
	return slices.Grow(list, more)
}

// copied works in pieces. slices.Grow can't be preempted, so a collection would stop the whole process until it had ended.
func copied[T any](list []T, capacity int) []T {
	itemBytes := int(unsafe.Sizeof(list[0]))
	buffers.MakeRoom(capacity * itemBytes)
	larger := make([]T, 0, capacity)
	for piece := range slices.Chunk(list, pieceBytes/itemBytes) {
		larger = append(larger, piece...)
		runtime.Gosched()
	}
	return larger
}

// leastCounted variables may be shared without any drag.
const leastCounted = 256

// nextRecount bounds the shared variables, since they are counted again once so many have been captured.
func (m *machine) nextRecount() int { return leastCounted + 2*m.distinct }

// closureMayTakeLong is asked beforehand, since a closure is paid for only once it has been made.
func (m *machine) closureMayTakeLong() bool {
	return m.mostUpvalues*m.nextRecount()/looksPerStep > longSteps
}

// noteClosure follows the making of a closure.
func (m *machine) noteClosure(f *lua.LFunction) {
	const variablesPerStep = 32
	m.allocate(closureBytes + upvalueBytes*len(f.Upvalues))
	m.spendFrom(sinceFullPrices, len(f.Upvalues)*m.drag*builtinCost) // each was looked for among all
	if m.captured = append(m.captured, f.Upvalues...); len(m.captured) < m.nextRecount() {
		return
	}
	m.spend(4 * len(m.captured))
	seen := map[*lua.Upvalue]bool{}
	m.captured = slices.DeleteFunc(m.captured, func(variable *lua.Upvalue) bool {
		if variable.IsClosed() || seen[variable] {
			return true
		}
		seen[variable] = true
		return false
	})
	m.distinct = len(m.captured)
	m.drag = max(m.distinct-leastCounted, 0) / variablesPerStep
}

// A census adds up what a script can still reach. Go's collector does the freeing, but when it does so differs by replica.
// It walks no map: its order decides where batches of steps end, and so where the limits are checked.
type census struct {
	*machine
	total   int
	seen    map[unsafe.Pointer]struct{}
	pending []value
}

// takeCensus must be called from a builtin that holds nothing but its arguments.
func (m *machine) takeCensus() {
	m.captured = slices.DeleteFunc(m.captured, (*lua.Upvalue).IsClosed)
	m.releaseUnreachable()
	c := census{machine: m, total: m.pinned + m.lasting + m.deepest*threadBytes, seen: map[unsafe.Pointer]struct{}{}}
	c.add(m.keys.value())
	c.add(m.args.value())
	if callback := m.registration.callback; callback != nil {
		c.add(callback)
	}
	for _, thread := range m.threads {
		c.addStack(thread)
	}
	for _, co := range m.coroutines {
		c.add(&co.handle)
	}
	for _, named := range m.identified {
		c.total += entryBytes
		c.add(named)
	}
	for last := len(c.pending) - 1; last >= 0; last = len(c.pending) - 1 {
		next := c.pending[last]
		c.pending = c.pending[:last]
		c.open(next)
	}
	m.held, m.nextCensus = c.total, c.total+max(c.total/2, leastGarbage)
}

func (c *census) isNew(address unsafe.Pointer) bool {
	count := len(c.seen)
	c.seen[address] = struct{}{}
	return len(c.seen) > count
}

func (c *census) add(v value) {
	const sharedBytes = 64 // a shorter string counts wherever it is found
	switch object := v.(type) {
	case text:
		if len(object) < sharedBytes || c.isNew(unsafe.Pointer(unsafe.StringData(string(object)))) {
			c.total += textBytes + len(object)
		}
	case *lua.LFunction:
		if c.isNew(unsafe.Pointer(object)) {
			c.pending = append(grown(c.machine, c.pending, 1), v)
		}
	case *lua.LUserData:
		if c.isNew(unsafe.Pointer(object)) {
			c.pending = append(grown(c.machine, c.pending, 1), v)
		}
	}
}

func (c *census) visit(v value) {
	c.spend(2)
	c.add(v)
}

// addStack reads down from the frame of the builtin in which a thread stands.
func (c *census) addStack(thread *lua.LState) {
	frame, _ := thread.GetStack(0)
	for slot := thread.GetTop(); ; slot-- {
		_, v := thread.GetLocal(frame, slot)
		if v == stackBottom {
			return
		}
		c.visit(v)
	}
}

func (c *census) open(v value) {
	c.spend(8)
	if f, ok := v.(*lua.LFunction); ok {
		c.total += closureBytes + upvalueBytes*len(f.Upvalues)
		for _, variable := range f.Upvalues {
			c.visit(variable.Value())
		}
		return
	}
	switch object := v.(*lua.LUserData).Value.(type) {
	case *table:
		c.openTable(object)
	case *coroutine:
		c.total += tableBytes
		c.visit(object.body)
		if object.thread != nil {
			c.total += threadBytes
			c.addStack(object.thread)
		}
	}
}

func (c *census) openTable(t *table) {
	if t.readOnly {
		return
	}
	c.total += tableBytes + slotBytes*len(t.array) + entryBytes*len(t.entries)
	if t.meta != nil {
		c.visit(t.meta.value())
	}
	for _, element := range t.array {
		c.visit(element)
	}
	for _, e := range t.entries {
		c.visit(e.key)
		c.visit(e.value)
	}
}
