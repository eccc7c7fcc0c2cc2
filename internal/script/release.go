package script

import (
	"reflect"
	"slices"

	lua "github.com/yuin/gopher-lua"

	"lanternfall.example/tallow/internal/proto/command"
)

// What a census does not count must not stay in memory. gopher-lua keeps pointers that no script can follow,
// and has no call that drops them, so this file reaches into its fields.

// unexported returns a field of the struct that a pointer points to, in a form that can be set.
func unexported(pointer reflect.Value, name string) reflect.Value {
	field := pointer.Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

// discard frees a thread that has ended. Each variable that a closure took from it still points to its stack.
func (m *machine) discard(thread *lua.LState) {
	m.lasting -= slotBytes * m.extraSlots[thread]
	delete(m.extraSlots, thread)
	unexported(reflect.ValueOf(thread), "reg").Elem().SetZero()
	*thread = lua.LState{}
}

// fieldOfThread returns the way to a field of a struct that a thread points to.
func fieldOfThread(pointer, name string) []int {
	outer, _ := reflect.TypeFor[lua.LState]().FieldByName(pointer)
	inner, _ := outer.Type.Elem().FieldByName(name)
	return slices.Concat(outer.Index, inner.Index)
}

var topField, resultsField = fieldOfThread("reg", "top"), fieldOfThread("currentFrame", "NRet")

// dropsResults reports whether the builtin that runs now has been called as a statement.
func dropsResults(thread *lua.LState) bool {
	return reflect.ValueOf(thread).Elem().FieldByIndex(resultsField).Int() == 0
}

// usedSlots counts the values in all of a thread's frames.
func usedSlots(thread *lua.LState) int {
	return int(reflect.ValueOf(thread).Elem().FieldByIndex(topField).Int())
}

// growStackBy sets what a thread adds each time that it copies its stack.
func growStackBy(thread *lua.LState, slots int) {
	unexported(unexported(reflect.ValueOf(thread), "reg"), "growBy").SetInt(int64(slots))
}

// clearReturnedFrames frees the functions that have returned, and all that their variables hold.
func clearReturnedFrames(thread *lua.LState) {
	stack := unexported(reflect.ValueOf(thread), "stack").Elem()
	segment := unexported(stack, "segments").Index(int(unexported(stack, "segIdx").Uint()))
	frames := unexported(segment, "array")
	frames.Slice(int(unexported(stack, "segSp").Uint()), frames.Len()).Clear()
}

// shrinkNumberBlocks makes slotBytes cover a number, which keeps the whole block that it was allocated in.
func shrinkNumberBlocks(thread *lua.LState) {
	const numbersPerBlock = 4
	allocator := unexported(reflect.ValueOf(thread), "alloc")
	unexported(allocator, "size").SetInt(numbersPerBlock)
	unexported(allocator, "fptrs").SetZero()
}

// releaseUnreachable goes with each census.
func (m *machine) releaseUnreachable() {
	clear(m.words)
	m.command = command.Command{}
	for _, threads := range [...][]*lua.LState{m.threads, m.idleThreads} {
		for _, thread := range threads {
			clearReturnedFrames(thread)
		}
	}
	for _, co := range m.coroutines {
		clearReturnedFrames(co.thread)
	}
}
