package script

import (
	lua "github.com/yuin/gopher-lua"
)

func (m *machine) tableLibrary() *table {
	return m.library(builtins{
		"concat": (*machine).concatList, "insert": (*machine).insert, "remove": (*machine).remove, "sort": (*machine).sort,
		"maxn": (*machine).highestIndex, "foreach": (*machine).forEach, "foreachi": (*machine).forEachIndex,
		"getn": func(m *machine) int { return m.give(number(m.tableArg(1).length())) },
		"setn": func(m *machine) int { m.fail("'setn' is obsolete"); return 0 },
	}, nil)
}

func (m *machine) concatList() int {
	var separator string
	if m.has(2) {
		separator = m.textArg(2)
	}
	t := m.tableArg(1)
	var buffer []byte
	for i, last := m.intArgOr(3, 1), m.intArgOr(4, t.length()); i <= last; i++ {
		m.spend(2)
		element, ok := m.toText(t.at(i))
		if !ok {
			m.fail("invalid value (%s) at index %d in table for 'concat'", typeName(t.at(i)), i)
		}
		if buffer = write(m, buffer, element); i < last {
			buffer = write(m, buffer, separator)
		}
	}
	return m.give(m.finish(buffer))
}

func (m *machine) insert() int {
	t := m.writableArg(1)
	end := t.length() + 1
	place := end
	switch m.L.GetTop() {
	case 2:
	case 3:
		place = m.intArg(2)
	default:
		m.fail("wrong number of arguments to 'insert'")
	}
	for ; end > place; end-- {
		m.spend(builtinCost)
		m.put(t, number(end), t.at(end-1))
		if place >= 1 {
			m.move(t.array[place:end-1], t.array[place-1:])
			break
		}
	}
	m.put(t, number(place), m.arg(-1))
	return 0
}

func (m *machine) move(to, from []value) {
	m.spend(min(len(to), len(from)) / 8)
	copy(to, from)
}

func (m *machine) remove() int {
	t := m.tableArg(1)
	last := t.length()
	place := m.intArgOr(2, last)
	if place < 1 || place > last {
		return 0
	}
	removed := t.array[place-1]
	m.move(t.array[place-1:], t.array[place:last])
	t.array[last-1] = lua.LNil
	return m.give(removed)
}

func (m *machine) highestIndex() int {
	var highest number
	for key := range m.all(m.tableArg(1)) {
		if n, ok := key.(number); ok {
			highest = max(highest, n)
		}
	}
	return m.give(highest)
}

func (m *machine) forEach() int {
	t, visit := m.tableArg(1), m.functionArg(2)
	for key, v := range m.all(t) {
		if result := m.call(visit, key, v); result != lua.LNil {
			return m.give(result)
		}
	}
	return 0
}

func (m *machine) forEachIndex() int {
	t, visit := m.tableArg(1), m.functionArg(2)
	for i := range t.length() {
		if result := m.call(visit, number(i+1), t.at(i+1)); result != lua.LNil {
			return m.give(result)
		}
	}
	return 0
}

func (m *machine) sort() int {
	s := sorter{machine: m, list: m.tableArg(1)}
	if m.has(2) {
		s.order = m.functionArg(2)
	}
	if m.program.level >= sinceFullPrices {
		m.L.SetTop(pivotSlot)
	}
	s.sortRange(1, s.list.length())
	return 0
}

// pivotSlot is where a census finds the pivot, which the order function may take out of the table.
const pivotSlot = 3

// A sorter is a quicksort on the median of three, which leaves ties as Lua does. Go's sort may change them with any release.
type sorter struct {
	*machine
	list  *table
	order value
}

func (s *sorter) before(a, b value) bool {
	s.spend(2)
	if s.order == nil {
		return s.less(a, b)
	}
	return lua.LVAsBool(s.call(s.order, a, b))
}

func (s *sorter) swap(i, j int) {
	if array := s.list.array; min(i, j) >= 1 && max(i, j) <= len(array) {
		array[i-1], array[j-1] = array[j-1], array[i-1]
		return
	}
	s.fail("invalid order function for sorting")
}

// arrange puts two elements in order, and reports whether they were not.
func (s *sorter) arrange(i, j int) bool {
	wrong := s.before(s.list.at(j), s.list.at(i))
	if wrong {
		s.swap(i, j)
	}
	return wrong
}

func (s *sorter) sortRange(low, high int) {
	for low < high {
		middle := (low + high) / 2
		s.arrange(low, high)
		if high-low > 1 && !s.arrange(low, middle) {
			s.arrange(middle, high)
		}
		if high-low <= 2 {
			return
		}
		if split := s.partition(low, middle, high); split-low < high-split {
			s.sortRange(low, split-1)
			low = split + 1
		} else {
			s.sortRange(split+1, high)
			high = split - 1
		}
	}
}

func (s *sorter) partition(low, middle, high int) (split int) {
	pivot := s.list.at(middle)
	if s.program.level >= sinceFullPrices {
		s.L.Replace(pivotSlot, pivot)
	}
	s.swap(middle, high-1)
	for up, down := low+1, high-2; ; up, down = up+1, down-1 {
		for up <= high+1 && s.before(s.list.at(up), pivot) {
			up++
		}
		for down >= low-1 && s.before(pivot, s.list.at(down)) {
			down--
		}
		if up > high+1 || down < low-1 {
			s.fail("invalid order function for sorting")
		}
		if down < up {
			s.swap(high-1, up)
			return up
		}
		s.swap(up, down)
	}
}
