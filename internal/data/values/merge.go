package values

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/data/records"
)

// Sets and sorted sets lie on the disk in one canonical order, so combining them is a merge. It takes
// a window of that order at a time, and so has one source open at once however many there are.

// A window holds about this much of all sources together.
const (
	windowElements = 1 << 14
	windowBytes    = mebibyte
)

// A source takes sourceCost, and copyCost for each member if it may be packed, which one of over mostPacked never is.
const sourceCost, copyCost, mostPacked = 128, 64, 1024

// sharedNameBytes is the length from which a window keeps one copy of a name, however many sources have it.
const sharedNameBytes = 64

// A Match is a member's score in one of the sources of a merge. It is 1 in a plain set.
type Match struct {
	Source int
	Score  float64
}

// Merge replaces the key with a set or a sorted set of at most some size, which a job writes. combine gets
// each member's matches, in the order of the sources, and runs off the core. The key may be a source.
func (k *Key) Merge(kind Type, sources []*Key, most Size, combine func([]Match) (score float64, kept bool)) {
	var (
		m        merge
		total    Size
		captured []*records.RangeSnapshot
	)
	// The Tx may be cancelled while it captures, and only a job that has begun closes its sources.
	defer func() {
		for _, snapshot := range captured {
			snapshot.Close()
		}
	}()
	// A key that is named again shares what the first source has of it.
	opened := map[*Key]*mergeSource{}
	for i, key := range sources {
		k.tx.Visit(key.count + int(key.size/kibibyte))
		if !key.exists() {
			k.tx.Step(1)
			continue
		}
		k.tx.Charge(sourceCost)
		if opened[key] == nil {
			if key.count <= mostPacked && key.size <= 2*packedCost {
				k.tx.Charge(copyCost * int64(key.count))
			}
			opened[key] = key.mergeSource()
			if snapshot := opened[key].records; snapshot != nil {
				captured = append(captured, snapshot)
			}
		}
		source := new(*opened[key])
		source.index = i
		m.sources, total = append(Grow(k.tx, m.sources, 1), source), total.Plus(key.Size())
	}
	k.tx.visitInJob(total, total.Elements+int(total.Bytes/kibibyte))
	windows := max(total.Elements/windowElements, int(total.Bytes/windowBytes), 1)
	partsEach := max(records.HashParts/windows, 1)
	handedOver := captured
	captured = nil
	k.stream(kind, most, handedOver, func(r *result) {
		for first := 0; first < records.HashParts && !r.Stopped(); first += partsEach {
			m.readWindow(r.Job, first, min(first+partsEach, records.HashParts))
			m.writeWindow(r, combine)
		}
	})
	k.refuseGrowthIf(k.isFull())
}

// A mergeSource is a spread collection's records, or else a copy of a packed one.
type mergeSource struct {
	index   int
	scored  bool
	records *records.RangeSnapshot
	packed  []Element // those beyond the window
	// unmerged is what is left of the window.
	unmerged []mergeEntry
}

type mergeEntry struct {
	cursor     records.Cursor
	start, end int // of the name
	score      float64
}

func (k *Key) mergeSource() *mergeSource {
	k.stepOverPacked()
	source := &mergeSource{scored: k.kind == TypeSortedSet}
	var copies elementBuffer
	switch {
	case k.spread():
		source.records = k.records.CaptureForJob(k.memberSpan(k.records.Area))
	case source.scored:
		for member, score := range (SortedSet{k}).members().ByHash(0) {
			copies.add(Element{Member: member, Score: score})
		}
	default:
		for member := range k.Set().All() {
			copies.add(Element{Member: member, Score: 1})
		}
	}
	source.packed = copies.elements
	return source
}

// A merge is a heap of the sources that have members left in the window.
type merge struct {
	sources []*mergeSource
	open    []*mergeSource
	names   []byte
	// longNames has the first entry of each long name in the window, by a hash.
	longNames map[uint64]mergeEntry
	entries   []mergeEntry
	matches   []Match
}

func (m *merge) readWindow(job *records.Job, first, end int) {
	m.names, m.entries, m.longNames = m.names[:0], m.entries[:0], map[uint64]mergeEntry{}
	for _, source := range m.sources {
		start := len(m.entries)
		if source.records != nil {
			job.ReadParts(source.records, first, end, func(key, stored []byte) bool {
				score := 1.0
				if source.scored {
					score = records.ParseScore(stored)
				}
				m.add(records.CursorOfKey(key), records.NameOfMemberKey(key), score)
				return true
			})
		}
		for ; len(source.packed) > 0; source.packed = source.packed[1:] {
			element := &source.packed[0]
			cursor := records.CursorOf(element.Member)
			if cursor.Part() >= end {
				break
			}
			m.add(cursor, element.Member, element.Score)
		}
		source.unmerged = slices.Clip(m.entries[start:])
		if len(source.unmerged) > 0 {
			m.open = append(m.open, source)
		}
	}
	heap.Init(m)
}

func (m *merge) add(cursor records.Cursor, name []byte, score float64) {
	entry := mergeEntry{cursor, len(m.names), len(m.names) + len(name), score}
	if len(name) >= sharedNameBytes {
		hash := xxh3.Hash(name)
		if first, seen := m.longNames[hash]; seen && bytes.Equal(m.names[first.start:first.end], name) {
			first.score = score
			m.entries = append(m.entries, first)
			return
		}
		m.longNames[hash] = entry
	}
	m.entries, m.names = append(m.entries, entry), append(m.names, name...)
}

func (m *merge) writeWindow(r *result, combine func([]Match) (float64, bool)) {
	for len(m.open) > 0 {
		lowest := m.open[0].unmerged[0]
		m.matches = m.matches[:0]
		for len(m.open) > 0 && m.compare(&m.open[0].unmerged[0], &lowest) == 0 {
			m.matches = append(m.matches, m.takeLowest())
		}
		name := m.names[lowest.start:lowest.end]
		r.Step(len(m.matches) * (1 + len(name)))
		score, kept := combine(m.matches)
		if kept {
			r.add(name, score)
		}
	}
}

func (m *merge) takeLowest() Match {
	source := m.open[0]
	match := Match{source.index, source.unmerged[0].score}
	source.unmerged = source.unmerged[1:]
	if len(source.unmerged) == 0 {
		heap.Pop(m)
	} else {
		heap.Fix(m, 0)
	}
	return match
}

func (m *merge) compare(a, b *mergeEntry) int {
	if a.cursor != b.cursor {
		return cmp.Compare(a.cursor, b.cursor)
	}
	return bytes.Compare(m.names[a.start:a.end], m.names[b.start:b.end])
}

func (m *merge) Len() int { return len(m.open) }

func (m *merge) Less(i, j int) bool {
	a, b := m.open[i], m.open[j]
	return cmp.Or(m.compare(&a.unmerged[0], &b.unmerged[0]), a.index-b.index) < 0
}

func (m *merge) Swap(i, j int) { m.open[i], m.open[j] = m.open[j], m.open[i] }

func (m *merge) Push(source any) { m.open = append(m.open, source.(*mergeSource)) }

func (m *merge) Pop() any {
	last := m.open[len(m.open)-1]
	m.open = m.open[:len(m.open)-1]
	return last
}
