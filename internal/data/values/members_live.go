package values

import (
	"bytes"
	"slices"
	"sort"

	"lanternfall.example/tallow/internal/data/records"
)

// A walk of a spread hash or set passes the fields that have lapsed, and the members that its call has removed.
// Replicas differ in those, so they can't be charged for. A call that keeps walking lists the live members once instead.

const (
	leastDeadMembers, walksBeforeListing = 64, 4
	// mostListedBytes is for all of a call's lists together.
	mostListedBytes    = 32 * mebibyte
	listedMemberBytes  = 80
	longestListedValue = 256
	membersPerChunk    = 256
)

// liveLists are those of one call.
type liveLists struct {
	byGeneration map[records.Generation]*liveList
	// removed counts the members that the call has taken out of any spread hash or set.
	removed int
	// passed counts the lapsed fields that its walks have passed.
	passed int
	bytes  int64
}

// A liveList has a collection's members in the order of their records.
type liveList struct {
	walks int
	// chunks is nil until the members are listed. None of them is empty.
	chunks [][]liveMember
	// gaps is set instead if they are too many.
	gaps *gapIndex
}

type liveMember struct {
	key []byte
	// value is nil if it must be read from the record.
	value []byte
}

// listForWalk returns nil if the records themselves should be walked.
func (k *Key) listForWalk() *liveList {
	lists := &k.tx.live
	if k.lapsedFields().Elements < leastDeadMembers && lists.removed < max(leastDeadMembers, k.count) || !k.spread() || k.kind == TypeSortedSet {
		return nil
	}
	list := lists.byGeneration[k.generation]
	if list == nil {
		if lists.byGeneration == nil {
			lists.byGeneration = map[records.Generation]*liveList{}
		}
		list = new(liveList)
		lists.byGeneration[k.generation] = list
	}
	if list.walks++; list.walks == walksBeforeListing && lists.bytes+listedMemberBytes*int64(k.count) <= mostListedBytes {
		list.chunks = k.listMembers()
	}
	if list.walks < walksBeforeListing {
		return nil
	}
	if len(list.chunks) == 0 && list.gaps == nil {
		list.gaps = k.indexGaps()
	}
	return list
}

// listMembers returns nil if they would take too much memory.
func (k *Key) listMembers() (chunks [][]liveMember) {
	lists := &k.tx.live
	spreadMembers{k}.walkRecords(k.memberSpan(k.records.Area), func(name, value []byte) bool {
		member := liveMember{key: k.records.Area.MemberKey(nil, k.generation, name)}
		if len(value) <= longestListedValue {
			member.value = append([]byte{}, value...)
		}
		if len(chunks) == 0 || len(chunks[len(chunks)-1]) == membersPerChunk {
			chunks = append(chunks, nil)
		}
		chunks[len(chunks)-1] = append(chunks[len(chunks)-1], member)
		size := int64(listedMemberBytes + len(name) + len(member.value))
		lists.bytes += size
		k.tx.Hold(size)
		return lists.bytes <= mostListedBytes
	})
	if lists.bytes > mostListedBytes {
		return nil
	}
	return chunks
}

// find returns the place of the first member whose key is not below a given one, or else the end of the last chunk.
func (l *liveList) find(key []byte) (chunk, at int, found bool) {
	chunk = sort.Search(len(l.chunks)-1, func(i int) bool { return bytes.Compare(l.chunks[i][len(l.chunks[i])-1].key, key) >= 0 })
	at, found = slices.BinarySearchFunc(l.chunks[chunk], key, func(m liveMember, key []byte) int { return bytes.Compare(m.key, key) })
	return chunk, at, found
}

// noteListed follows each write of a member's record.
func (k *Key) noteListed(key []byte, isPresent bool) {
	l := k.tx.live.byGeneration[k.generation]
	if l == nil || len(l.chunks) == 0 {
		return
	}
	number, at, found := l.find(key)
	chunk := l.chunks[number]
	switch {
	case found && isPresent:
		chunk[at].value = nil
	case found:
		chunk = slices.Delete(chunk, at, at+1)
	case isPresent:
		chunk = slices.Insert(chunk, at, liveMember{key: bytes.Clone(key)})
	}
	switch len(chunk) {
	case 0:
		l.chunks = slices.Delete(l.chunks, number, number+1)
	case 2 * membersPerChunk:
		l.chunks = slices.Replace(l.chunks, number, number+1, chunk[:membersPerChunk:membersPerChunk], chunk[membersPerChunk:])
	default:
		l.chunks[number] = chunk
	}
}

func (k *Key) readListed(member liveMember) (name, value []byte) {
	if value = member.value; value == nil {
		value = k.get(member.key, k.committedCount).Value
	}
	k.tx.StepOver(len(member.key) + len(value))
	return records.NameOfMemberKey(member.key), value
}

func (l *liveList) walk(k *Key, cursor Cursor, visit func(member, value []byte) bool) {
	if l.gaps != nil {
		l.gaps.walk(k, cursor, visit)
		return
	}
	from := k.memberSpan(k.records.Area).StartingAt(cursor).From
	for chunk, at, _ := l.find(from); chunk < len(l.chunks); chunk, at = chunk+1, 0 {
		for _, member := range l.chunks[chunk][at:] {
			if !visit(k.readListed(member)) {
				return
			}
		}
	}
}

// visitRanks is Key.VisitRanks.
func (l *liveList) visitRanks(k *Key, ranks []int, visit func(i int, element Element)) {
	if l.gaps != nil {
		l.gaps.visitRanks(k, ranks, visit)
		return
	}
	chunks, passed := l.chunks, 0
	for i, rank := range ranks {
		for rank >= passed+len(chunks[0]) {
			chunks, passed = chunks[1:], passed+len(chunks[0])
		}
		name, value := k.readListed(chunks[0][rank-passed])
		visit(i, Element{Member: name, Value: value})
	}
}
