package script

import (
	"math"

	lua "github.com/yuin/gopher-lua"
)

// A table is a Lua table. To the virtual machine it is userdata, so every use of it comes to operators.go.
// gopher-lua's own tables can't be metered or made read-only, and fill the gap below a large index.
type table struct {
	handle lua.LUserData
	// array has the values of the keys from 1 on, which may be nil. No entry has the key after its last.
	array []value
	// entries are in the order of insertion. One that is deleted keeps its key, so that a traversal can go on from it.
	entries  []entry
	places   map[value]int32 // nil while the entries are few
	deleted  int
	meta     *table
	readOnly bool
	// keyKiB is about the size of the long keys, all of which a new one may have hashed again.
	keyKiB int32
}

type entry struct{ key, value value }

// searchedEntries is the most that are found by looking at each.
const searchedEntries = 8

const errReadOnly = "Attempt to modify a readonly table"

func (m *machine) bareTable() *table {
	t := new(table)
	t.handle = lua.LUserData{Value: t, Metatable: m.operators}
	return t
}

// newTable returns a table with room for a list of some length.
func (m *machine) newTable(length int) *table {
	m.allocate(tableBytes + slotBytes*length)
	t := m.bareTable()
	t.array = grown[value](m, nil, length)
	return t
}

// record returns a table with one field.
func (m *machine) record(name, v value) value {
	t := m.newTable(0)
	m.put(t, name, v)
	return t.value()
}

func (t *table) value() value { return &t.handle }

// asTable returns nil for any other value.
func asTable(v value) *table {
	if handle, ok := v.(*lua.LUserData); ok {
		t, _ := handle.Value.(*table)
		return t
	}
	return nil
}

// indexOf returns a key that could be in an array, or else 0.
func indexOf(key value) int {
	if n, ok := key.(number); ok && n >= 1 && n <= math.MaxInt32 && number(int(n)) == n {
		return int(n)
	}
	return 0
}

func (t *table) find(key value) int {
	if t.places != nil {
		return int(t.places[key]) - 1
	}
	for i := range t.entries {
		if t.entries[i].key == key {
			return i
		}
	}
	return -1
}

// get is for a key that is known to be short.
func (t *table) get(key value) value {
	if i := indexOf(key); i != 0 && i <= len(t.array) {
		return t.array[i-1]
	}
	if i := t.find(key); i >= 0 {
		return t.entries[i].value
	}
	return lua.LNil
}

func (t *table) at(i int) value {
	if i >= 1 && i <= len(t.array) {
		return t.array[i-1]
	}
	return t.get(number(i))
}

// weigh pays for hashing or comparing a value.
func (m *machine) weigh(v value) {
	if s, ok := v.(text); ok {
		m.spendOn(len(s))
	}
}

func (m *machine) get(t *table, key value) value {
	m.weigh(key)
	return t.get(key)
}

// put is rawset.
func (m *machine) put(t *table, key, v value) {
	if t.readOnly {
		m.fail(errReadOnly)
	}
	v = detached(v)
	index := indexOf(key)
	if index != 0 && index <= len(t.array) {
		t.array[index-1] = v
		return
	}
	m.weigh(key)
	if index == len(t.array)+1 {
		if v != lua.LNil {
			m.extend(t, v)
		}
	} else if i := t.find(key); i >= 0 {
		t.replace(i, v)
	} else if m.checkKey(key); v != lua.LNil {
		m.allocate(entryBytes)
		m.compact(t)
		m.spend(builtinCost * min(len(t.entries), 4))
		m.addEntry(t, detached(key), v)
	}
}

func (m *machine) addEntry(t *table, key, v value) {
	t.entries = grown(m, t.entries, 1)
	m.expectWork(int(t.keyKiB) << 10 / (8 * bytesPerStep))
	t.add(key, v)
}

// detached copies a number out of the block in which the virtual machine allocates many, so that it can't keep them all.
func detached(v value) value {
	if n, ok := v.(number); ok {
		return n
	}
	return v
}

func (m *machine) checkKey(key value) {
	if key == lua.LNil {
		m.fail("table index is nil")
	}
	if n, ok := key.(number); ok && math.IsNaN(float64(n)) {
		m.fail("table index is NaN")
	}
}

// extend appends to the array, and moves there the entries that follow on.
func (m *machine) extend(t *table, v value) {
	for {
		m.allocate(slotBytes)
		t.array = append(grown(m, t.array, 1), v)
		if len(t.entries) == t.deleted {
			return
		}
		i := t.find(number(len(t.array) + 1))
		if i < 0 || t.entries[i].value == lua.LNil {
			return
		}
		v = t.entries[i].value
		t.replace(i, lua.LNil)
	}
}

func (t *table) replace(i int, v value) {
	if t.entries[i].value == lua.LNil {
		t.deleted--
	}
	if v == lua.LNil {
		t.deleted++
	}
	t.entries[i].value = v
}

func (t *table) add(key, v value) {
	t.entries = append(t.entries, entry{key, v})
	if s, ok := key.(text); ok {
		t.keyKiB += int32(len(s) >> 10)
	}
	if t.places != nil {
		t.places[key] = int32(len(t.entries))
	} else if len(t.entries) > searchedEntries {
		t.places = make(map[value]int32, 2*searchedEntries)
		for i, e := range t.entries {
			t.places[e.key] = int32(i + 1)
		}
	}
}

// compact drops the deleted entries once they are most. Only a new key leads here, which a traversal may not add.
func (m *machine) compact(t *table) {
	if 2*t.deleted <= len(t.entries) {
		return
	}
	old := t.entries
	t.entries, t.places, t.deleted, t.keyKiB = nil, nil, 0, 0
	for _, e := range old {
		m.spend(builtinCost)
		if e.value != lua.LNil {
			m.weigh(e.key)
			m.addEntry(t, e.key, e.value)
		}
	}
}

// length returns a border, as the operator # does.
func (t *table) length() int {
	if n := len(t.array); n == 0 || t.array[n-1] != lua.LNil {
		return n
	}
	present, absent := 0, len(t.array)
	for absent-present > 1 {
		if middle := (present + absent) / 2; t.array[middle-1] == lua.LNil {
			absent = middle
		} else {
			present = middle
		}
	}
	return present
}

// from returns the first element at a place or after it, and the place after that. The key is nil at the end.
func (m *machine) from(t *table, place int) (key, v value, next int) {
	for ; place < len(t.array)+len(t.entries); place++ {
		m.spend(1)
		if place >= len(t.array) {
			if e := t.entries[place-len(t.array)]; e.value != lua.LNil {
				return e.key, e.value, place + 1
			}
		} else if t.array[place] != lua.LNil {
			return number(place + 1), t.array[place], place + 1
		}
	}
	return lua.LNil, lua.LNil, place
}

// after is Lua's next.
func (m *machine) after(t *table, previous value) (key, v value) {
	place := indexOf(previous)
	if previous != lua.LNil && (place == 0 || place > len(t.array)) {
		m.weigh(previous)
		i := t.find(previous)
		if i < 0 {
			m.raise(text("invalid key to 'next'"))
		}
		place = len(t.array) + i + 1
	}
	key, v, _ = m.from(t, place)
	return key, v
}

// all yields a table's keys and values.
func (m *machine) all(t *table) func(yield func(key, v value) bool) {
	return func(yield func(key, v value) bool) {
		key, v, place := m.from(t, 0)
		for key != lua.LNil && yield(key, v) {
			key, v, place = m.from(t, place)
		}
	}
}

// shape counts a table's keys. If all are indexes it also returns the highest, and otherwise -1.
func (m *machine) shape(t *table) (count, highest int) {
	for key := range m.all(t) {
		count++
		if index := indexOf(key); index == 0 {
			highest = -1
		} else if highest >= 0 {
			highest = max(highest, index)
		}
	}
	return count, highest
}
