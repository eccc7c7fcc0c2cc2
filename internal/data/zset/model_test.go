package zset

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// testLimits reach every form: always packed, always a deep tree, back and forth, and as shipped.
var testLimits = map[string]*Limits{
	"packed":  {PackedMembers: math.MaxInt, PackedNameBytes: math.MaxInt, LeafEntries: 4, BranchChildren: 4, SegmentMembers: 4, SortedMembers: 5},
	"deep":    {LeafEntries: 4, BranchChildren: 4, SegmentMembers: 4, SortedMembers: 5},
	"mixed":   {PackedMembers: 24, PackedNameBytes: 400, LeafEntries: 9, BranchChildren: 5, SegmentMembers: 16, SortedMembers: 40},
	"default": &DefaultLimits,
}

// forEachForm runs a test with several seeds under each of the limits.
func forEachForm(t *testing.T, test func(*testing.T, *Limits, *source)) {
	for name, limits := range testLimits {
		for seed := range uint64(2 * len(nameStyles)) {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				t.Parallel()
				test(t, limits, newSource(seed))
			})
		}
	}
}

// nameStyles make distinct names that strain prefixes, hints, padding and record sizes.
var nameStyles = []func(n int) string{
	func(n int) string { return fmt.Sprintf("player:%09d", n) },
	func(n int) string { return fmt.Sprintf("%s%d", strings.Repeat("shared/", 1+n%3*4), n) },
	func(n int) string {
		return strings.NewReplacer("0", "\x00", "1", "\xff").Replace(fmt.Sprintf("%b", n+1)[1:])
	},
	func(n int) string { return fmt.Sprintf("%s%d", strings.Repeat("x", 245+n%16), n) },
}

type source struct {
	*rand.Rand
	style  func(int) string
	scores int
}

func newSource(seed uint64) *source {
	styles := uint64(len(nameStyles))
	return &source{rand.New(rand.NewPCG(seed, 1)), nameStyles[seed%styles], []int{3, 200}[seed/styles%2]}
}

func (s *source) name() string { return s.style(s.IntN(700)) }

func (s *source) score() float64 {
	if s.IntN(30) == 0 {
		odd := []float64{math.Inf(1), math.Inf(-1), math.Copysign(0, -1), math.SmallestNonzeroFloat64, -math.MaxFloat64}
		return odd[s.IntN(len(odd))]
	}
	return float64(s.IntN(s.scores)-1) / 2
}

type pair struct {
	name  string
	score float64
}

func comparePairs(a, b pair) int {
	return cmp.Or(cmp.Compare(a.score, b.score), cmp.Compare(a.name, b.name))
}

// model is a sorted set as a sorted slice.
type model []pair

func (m model) find(name string) (rank int, score float64, ok bool) {
	if rank = slices.IndexFunc(m, func(p pair) bool { return p.name == name }); rank < 0 {
		return 0, 0, false
	}
	return rank, m[rank].score, true
}

func (m *model) remove(name string) {
	if rank, _, ok := m.find(name); ok {
		*m = slices.Delete(*m, rank, rank+1)
	}
}

func (m *model) set(name string, score float64) {
	m.remove(name)
	rank, _ := slices.BinarySearchFunc(*m, pair{name, score}, comparePairs)
	*m = slices.Insert(*m, rank, pair{name, score})
}

func (m model) count(matches func(pair) bool) (n int) {
	for _, p := range m {
		if matches(p) {
			n++
		}
	}
	return n
}

func reversed(m model) model {
	m = slices.Clone(m)
	slices.Reverse(m)
	return m
}

func collect(entries iter.Seq2[[]byte, float64], most int) (m model) {
	for member, score := range entries {
		if m = append(m, pair{string(member), score}); len(m) == most {
			break
		}
	}
	return m
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	if got != want {
		t.Helper()
		t.Fatalf("%s: got %#v, want %#v", what, got, want)
	}
}

func equalEntries(t *testing.T, what string, got, want model) {
	if !slices.Equal(got, want) {
		t.Helper()
		t.Fatalf("%s:\n got %#v\nwant %#v", what, got, want)
	}
}

// mutate makes one random change to both. removals is the percentage of changes that remove.
func mutate(t *testing.T, set *SortedSet, m *model, random *source, removals int) {
	member := []byte(random.name())
	if set.Len() > 0 && random.IntN(100) < removals { // a member that aliases the set, often from an end
		member, _ = set.At([]int{0, set.Len() - 1, random.IntN(set.Len())}[random.IntN(3)])
	}
	name, value := string(member), random.score()
	_, old, existed := m.find(name)
	var gotExisted bool
	var gotOld float64
	switch {
	case random.IntN(100) < removals:
		gotOld, gotExisted = set.Remove(member)
		m.remove(name)
	case random.IntN(2) == 0:
		gotOld, gotExisted = set.Set(member, value)
		m.set(name, value)
	default:
		if gotOld, gotExisted = set.Increment(member, value); !math.IsNaN(old + value) {
			m.set(name, old+value)
		}
	}
	equal(t, "existed", gotExisted, existed)
	equal(t, "old score", gotOld, old)
	equal(t, "length", set.Len(), len(*m))
}

// checkWhole compares everything, and checks a large set's invariants.
func checkWhole(t *testing.T, set *SortedSet, m model) {
	equalEntries(t, "entries", collect(set.Ascend(0), -1), m)
	x, large := set.form.(*indexed)
	if !large {
		return
	}
	for rank, p := range m {
		got, _, _ := set.Rank([]byte(p.name))
		equal(t, "rank", got, rank)
	}
	nodes := checkBranch(t, &x.tree, x.tree.root)
	equal(t, "root count", int(x.tree.root.summary().count), len(m))
	leaves := 0
	for _, slab := range x.tree.slabs.used {
		leaves += len(slab)
	}
	equal(t, "nodes in use", leaves+x.tree.branches.len(), nodes)
	records, recordBytes := 0, 0
	for id := pageID(1); id <= x.names.pages.last; id++ {
		if p := x.names.pages.at(id); p.stride > 0 {
			records, recordBytes = records+p.len(), recordBytes+x.names.ownBytes(p)
		}
	}
	equal(t, "records", records, len(m))
	equal(t, "record bytes", x.names.recordBytes, recordBytes)
}

func checkBranch(t *testing.T, tree *tree, b *branch) (nodes int) {
	for i, child := range b.children[:b.size] {
		if b.height > 1 {
			equal(t, "link to branch", b.link(i), tree.branch(child).summary())
			equal(t, "parent of branch", tree.branch(child).parent, b.id)
			nodes += checkBranch(t, tree, tree.branch(child))
			continue
		}
		l := tree.leaf(child)
		equal(t, "link to leaf", b.link(i), tree.leafSummary(l))
		equal(t, "parent of leaf", l.parent, b.id)
		for j, r := range l.refs[:l.count] {
			name := tree.names.name(r)
			equal(t, "prefix", string(name[:l.prefixLength]), string(l.sharedPrefix()))
			equal(t, "hint", l.hints[j], hintOf(name[l.prefixLength:]))
		}
		nodes++
	}
	return nodes + 1
}
