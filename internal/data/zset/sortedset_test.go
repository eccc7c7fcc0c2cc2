package zset

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
)

func TestAgreesWithModel(t *testing.T) {
	forEachForm(t, func(t *testing.T, limits *Limits, random *source) {
		set, m := limits.NewSortedSet(), model{}
		for _, removals := range []int{5, 40, 90, 10, 100} {
			for step := range 900 {
				mutate(t, set, &m, random, removals)
				checkQueries(t, set, m, random)
				if step%40 == 0 {
					checkWhole(t, set, m)
				}
			}
		}
		_, small := set.Packed()
		equal(t, "an emptied set is packed", small && set.Len() == 0, true)
	})
}

func checkQueries(t *testing.T, set *SortedSet, m model, random *source) {
	name := random.name()
	set.Prefetch([]Increment{{[]byte(name), 1}, {}})
	wantRank, wantScore, wantOK := m.find(name)
	rank, score, ok := set.Rank([]byte(name))
	equal(t, "Rank", [3]any{rank, score, ok}, [3]any{wantRank, wantScore, wantOK})
	score, ok = set.Score([]byte(name))
	equal(t, "Score", [2]any{score, ok}, [2]any{wantScore, wantOK})

	bound := random.score()
	equal(t, "below", set.CountBelowScore(bound, false), m.count(func(p pair) bool { return p.score < bound }))
	equal(t, "up to", set.CountBelowScore(bound, true), m.count(func(p pair) bool { return p.score <= bound }))

	equalEntries(t, "past the end", collect(set.Ascend(len(m)), -1), nil)
	equalEntries(t, "before the start", collect(set.Descend(-1), -1), nil)
	if len(m) > 0 {
		rank = random.IntN(len(m))
		member, score := set.At(rank)
		equal(t, "At", pair{string(member), score}, m[rank])
		equalEntries(t, "Ascend", collect(set.Ascend(rank), 10), m[rank:min(rank+10, len(m))])
		equalEntries(t, "Descend", collect(set.Descend(rank), 10), reversed(m[max(rank-9, 0):rank+1]))
	}
}

func TestLexicalBounds(t *testing.T) {
	forEachForm(t, func(t *testing.T, limits *Limits, random *source) {
		set, m := limits.NewSortedSet(), model{}
		for range 300 {
			name, bound := random.name(), random.name()
			set.Set([]byte(name), 7)
			m.set(name, 7)
			equal(t, "below", set.CountBelowMember([]byte(bound), false), m.count(func(p pair) bool { return p.name < bound }))
			equal(t, "up to", set.CountBelowMember([]byte(bound), true), m.count(func(p pair) bool { return p.name <= bound }))
		}
	})
}

func scanOnce(set *SortedSet, cursor uint64, count int) (batch model, next uint64) {
	for member, score := range set.ByHash(uint32(cursor)) {
		if hash := HashName(member); len(batch) >= max(count, 1) && hash != HashName([]byte(batch[len(batch)-1].name)) {
			return batch, uint64(hash)
		}
		batch = append(batch, pair{string(member), score})
	}
	return batch, 0
}

func TestScanSurvivesChangesAndMatchesOtherReplicas(t *testing.T) {
	forEachForm(t, func(t *testing.T, limits *Limits, random *source) {
		set, m := limits.NewSortedSet(), model{}
		for range 500 {
			mutate(t, set, &m, random, 5)
		}
		stayed, visits := slices.Clone(m), map[string]int{}
		for cursor, first := uint64(0), true; first || cursor != 0; first = false {
			replica, err := testLimits["mixed"].FromPacked(set.AppendPacked(nil))
			equal(t, "FromPacked", err, nil)
			count := random.IntN(30)
			want, wantNext := scanOnce(replica, cursor, count)
			got, next := scanOnce(set, cursor, count)
			equalEntries(t, "batch", got, want)
			equal(t, "cursor", next, wantNext)
			for _, p := range got {
				visits[p.name]++
			}
			for range 5 {
				mutate(t, set, &m, random, 40)
				stayed = slices.DeleteFunc(stayed, func(p pair) bool { _, ok := set.Score([]byte(p.name)); return !ok })
			}
			cursor = next
		}
		for _, p := range stayed {
			equal(t, "visits of "+p.name, visits[p.name], 1)
		}
	})
}

func TestMembersWithOneHashStayApartAndScanTogether(t *testing.T) {
	seen := map[uint32][]byte{}
	var first, second []byte
	for n := 0; first == nil; n++ {
		second = fmt.Append(nil, n)
		first, seen[HashName(second)] = seen[HashName(second)], second
	}
	for name, limits := range testLimits {
		set := limits.NewSortedSet()
		set.Set(first, 1)
		set.Set(second, 2)
		batch, next := scanOnce(set, 0, 1)
		equal(t, name+": scanned in one call", len(batch) == 2 && next == 0 && batch[0].name < batch[1].name, true)
		set.Remove(first)
		checkWhole(t, set, model{{string(second), 2}})
	}
}

func TestNegativeZeroIsZero(t *testing.T) {
	for name, limits := range testLimits {
		set := limits.NewSortedSet()
		set.Set([]byte("a"), math.Copysign(0, -1))
		score, _ := set.Score([]byte("a"))
		equal(t, name+": sign", math.Signbit(score), false)
	}
}

func TestBuilderMatchesModel(t *testing.T) {
	forEachForm(t, func(t *testing.T, limits *Limits, random *source) {
		for _, size := range []int{0, 1, 2, 24, 25, 128, 129, 700} {
			var m model
			for _, n := range random.Perm(size) {
				m = append(m, pair{random.style(n), random.score()})
			}
			set, err := limits.Build(size, 1+random.IntN(9), sourceOf(m))
			slices.SortFunc(m, comparePairs)
			equal(t, "Build", err, nil)
			checkWhole(t, set, m)
			for range 200 {
				mutate(t, set, &m, random, 40)
			}
			checkWhole(t, set, m)
			for _, p := range m[len(m)/8:] { // down into the pages of each worker
				set.Remove([]byte(p.name))
			}
			checkWhole(t, set, m[:len(m)/8])
		}
	})
}

func TestAppendMatchesModel(t *testing.T) {
	forEachForm(t, func(t *testing.T, limits *Limits, random *source) {
		for _, size := range []int{0, 1, 2, 24, 25, 128, 129, 700} {
			var m, rest model
			for _, n := range random.Perm(size) {
				rest = append(rest, pair{random.style(n), random.score()})
			}
			slices.SortFunc(rest, comparePairs)
			set := limits.NewForAppends(size)
			for len(rest) > 0 {
				var some []Increment
				for range min(1+random.IntN(70), len(rest)) {
					some, m, rest = append(some, Increment{[]byte(rest[0].name), rest[0].score}), append(m, rest[0]), rest[1:]
				}
				equal(t, "Append", set.Append(some), nil)
				equal(t, "a step back", set.Append(some[len(some)-1:]), ErrUnordered)
				for left := random.IntN(40) * random.IntN(2); left > 0 && len(m) > 0; left-- {
					at := random.IntN(len(m))
					set.Remove([]byte(m[at].name))
					m = slices.Delete(m, at, at+1)
				}
				checkWhole(t, set, m)
			}
			for range 200 {
				mutate(t, set, &m, random, 40)
			}
			checkWhole(t, set, m)
		}
		set := limits.NewForAppends(700)
		equal(t, "a repeat", set.Append([]Increment{{[]byte("a"), 1}, {[]byte("a"), 2}}), ErrUnordered)
	})
}

func sourceOf(pairs []pair) Source {
	return func(part, parts int, visit func([]byte, float64) bool) {
		for _, p := range pairs {
			if partOf(HashName([]byte(p.name)), parts) == part && !visit([]byte(p.name), p.score) {
				return
			}
		}
	}
}

func TestBuilderRefusesRepeatsAndNaN(t *testing.T) {
	for _, last := range []pair{{"a", 2}, {"b", math.NaN()}} {
		_, err := Build(2, 1, sourceOf([]pair{{"a", 1}, last}))
		equal(t, "error", err, ErrInvalidMembers)
	}
}

func TestPackedFormatIsFixed(t *testing.T) {
	want := []byte("\x01" + "\x01b\x00\x00\x00\x00\x00\x00\xf0\x3f" + "\x02ab\x00\x00\x00\x00\x00\x00\x00\x40")
	for name, limits := range testLimits {
		set := limits.NewSortedSet()
		set.Set([]byte("ab"), 2)
		set.Set([]byte("b"), 1)
		equal(t, name, string(set.AppendPacked(nil)), string(want))
	}
	unordered := slices.Concat(want[:1], want[11:], want[1:11])
	hugeLength := append([]byte{packedVersion}, append(bytes.Repeat([]byte{0xff}, 9), 1)...)
	for _, damaged := range [][]byte{nil, {2}, want[:5], want[:len(want)-1], unordered, hugeLength} {
		if _, err := FromPacked(damaged); !errors.Is(err, ErrCorrupt) {
			t.Errorf("FromPacked(%q) = %v", damaged, err)
		}
	}
}

func TestMemoryFollowsTheMembers(t *testing.T) {
	const members, bytesPerMember = 100_000, 70
	set, random := NewSortedSet(), newSource(1)
	check := func(when string) {
		if each := set.Bytes() / set.Len(); each > bytesPerMember {
			t.Errorf("%s: %d bytes a member", when, each)
		}
	}
	for n := range members {
		set.Set(playerName(nil, n), 0)
	}
	check("after loading in order")
	for range 3 * members {
		set.Increment(playerName(nil, random.IntN(members)), float64(random.IntN(50)))
	}
	check("after churn")
	for _, n := range random.Perm(members)[members/4:] {
		set.Remove(playerName(nil, n))
	}
	check("after removing three quarters")
}

func TestALargeSetIsFewObjectsAndCountsTheirBytes(t *testing.T) {
	const members, membersPerObject = 600_000, 150
	measure := func() (stats runtime.MemStats) {
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats
	}
	before, set := measure(), NewSortedSet()
	check := func() {
		now := measure()
		objects, size := int(now.HeapObjects-before.HeapObjects), int(now.HeapAlloc-before.HeapAlloc)
		if objects > members/membersPerObject || size < set.Bytes()*95/100 || size > set.Bytes()*105/100 {
			t.Errorf("%d members take %d objects and %d bytes, and count %d", set.Len(), objects, size, set.Bytes())
		}
	}
	for n := range members {
		set.Set(playerName(nil, n), float64(n))
	}
	check()
	for n := range members * 3 / 4 {
		set.Remove(playerName(nil, n))
	}
	check()
}
