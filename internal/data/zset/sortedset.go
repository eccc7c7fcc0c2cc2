// Package zset holds the sorted set: a plain data structure that knows nothing of the
// protocol or the disk, and is used from one thread unless it is shared.
//
// A small set is one packed byte slice, which is also its stored form. A large one has three
// parts, none of which holds a pointer per member or ever grows in one big step:
//
//	table         hash of name -> ref     for lookups and ByHash
//	nameArena     ref -> name, leaf       each name once, with the leaf that holds it
//	tree          (score, name) -> ref    a B+tree that counts, for ranks and ranges
//
// Every result depends only on the members and their scores, never on the form or on the order
// of past changes, so replicas agree. Bytes and Packed alone show the layout.
package zset

import (
	"bytes"
	"iter"
	"math"
	"sort"
	"unsafe"

	"lanternfall.example/tallow/internal/base/hashindex"
)

// Limits says when a set changes form and how wide its parts are. Tests lower them, so that a
// few hundred members reach every case.
type Limits struct {
	PackedMembers   int // a set with more members is large, until it is down to half as many
	PackedNameBytes int // so is a set with a longer name
	LeafEntries     int // from 4 to the default
	BranchChildren  int // from 4 to the default
	SegmentMembers  int // a segment of the member table splits at this many
	SortedMembers   int // a build sorts about this many together
}

// DefaultLimits are the limits of NewSortedSet, FromPacked and Build.
var DefaultLimits = Limits{
	PackedMembers:   128,
	PackedNameBytes: 64,
	LeafEntries:     leafCapacity,
	BranchChildren:  branchCapacity,
	SegmentMembers:  hashindex.SegmentEntries,
	SortedMembers:   1 << 15,
}

// form is one layout of a set.
type form interface {
	len() int
	bytes() int
	score(member []byte) (float64, bool)
	rank(member []byte) (rank int, score float64, ok bool)
	// update stores the change's result, unless that is NaN.
	update(member []byte, c change) (old float64, existed bool)
	remove(member []byte) (float64, bool)
	at(rank int) ([]byte, float64)
	// countBefore counts the entries that sort strictly before a key.
	countBefore(k key) int
	// walkHashes visits the members whose hash is at least from, in the order of ByHash.
	walkHashes(from uint32, visit func(hashedMember) bool)
}

// key is a place in a set's order: by score, then by the bytes of the name, as in Redis.
type key struct {
	score float64
	name  []byte
}

func (k key) before(other key) bool {
	return k.score < other.score || k.score == other.score && bytes.Compare(k.name, other.name) < 0
}

// change is a new score, or an amount to add to the old one.
type change struct {
	value    float64
	relative bool
}

// result is the score after the change. An absent member's old score is 0.
func (c change) result(old float64) float64 {
	if c.relative {
		return canonical(old + c.value)
	}
	return canonical(c.value)
}

// takesEffect reports whether the result of a change must be stored.
func takesEffect(score, old float64, existed bool) bool {
	return !math.IsNaN(score) && (!existed || score != old)
}

// canonical turns -0 into 0. They are equal in order, so a set must not remember which it got.
func canonical(score float64) float64 {
	if score == 0 {
		return 0
	}
	return score
}

// SortedSet maps members to scores, and ranks them from 0 in ascending order. Methods copy the
// members that they keep. Those that they return or visit alias the set until its next change.
type SortedSet struct {
	form   form
	limits *Limits
	views  []*View
	shared *sharing
}

// NewSortedSet returns an empty set.
func NewSortedSet() *SortedSet { return DefaultLimits.NewSortedSet() }

// NewSortedSet returns an empty set with these limits.
func (l *Limits) NewSortedSet() *SortedSet { return &SortedSet{form: newPacked(), limits: l} }

// Len is the number of members.
func (s *SortedSet) Len() int {
	if q := s.queue(); q != nil {
		return q.length
	}
	return s.form.len()
}

// Bytes is the memory that the set holds, without its views. It takes constant time.
func (s *SortedSet) Bytes() int {
	if q := s.queue(); q != nil {
		return int(unsafe.Sizeof(*s)) + q.bytes
	}
	return int(unsafe.Sizeof(*s)) + s.form.bytes()
}

// Score returns a member's score.
func (s *SortedSet) Score(member []byte) (float64, bool) {
	if q := s.queue(); q != nil {
		return q.score(member)
	}
	return s.form.score(member)
}

// Rank returns a member's rank and score.
func (s *SortedSet) Rank(member []byte) (rank int, score float64, ok bool) {
	return s.ordered().rank(member)
}

// Set adds a member or changes its score. A NaN changes nothing.
func (s *SortedSet) Set(member []byte, score float64) (old float64, existed bool) {
	return s.update(member, change{value: score})
}

// Increment adds to a member's score, from 0 if it is absent. If the sum is NaN, nothing changes.
func (s *SortedSet) Increment(member []byte, amount float64) (old float64, existed bool) {
	return s.update(member, change{value: amount, relative: true})
}

func (s *SortedSet) update(member []byte, c change) (old float64, existed bool) {
	if len(s.views) > 0 {
		old, existed = s.Score(member)
		if score := c.result(old); !math.IsNaN(score) {
			s.tellViews(member, old, existed, score, true)
		}
	}
	if s.shared != nil {
		return s.updateShared(member, c)
	}
	return s.updateForm(member, c)
}

func (s *SortedSet) updateForm(member []byte, c change) (old float64, existed bool) {
	if small, ok := s.form.(*packed); ok && s.outgrownBy(small, member) {
		s.form = unpack(small, s.limits)
	}
	return s.form.update(member, c)
}

func (s *SortedSet) outgrownBy(small *packed, member []byte) bool {
	if small.count < s.limits.PackedMembers && len(member) <= s.limits.PackedNameBytes {
		return false
	}
	_, exists := small.score(member)
	return !exists
}

// Remove deletes a member and returns the score that it had.
func (s *SortedSet) Remove(member []byte) (score float64, existed bool) {
	if len(s.views) > 0 {
		score, existed = s.Score(member)
		s.tellViews(member, score, existed, 0, false)
	}
	s.takeOver()
	score, existed = s.form.remove(member)
	if _, large := s.form.(*indexed); large && s.Len() <= s.limits.PackedMembers/2 && s.namesAreShort() {
		s.form = &packed{data: s.AppendPacked(nil), count: s.Len()}
	}
	return score, existed
}

func (s *SortedSet) namesAreShort() bool {
	for member := range s.Ascend(0) {
		if len(member) > s.limits.PackedNameBytes {
			return false
		}
	}
	return true
}

// At returns the entry at a rank, which must be in [0, Len).
func (s *SortedSet) At(rank int) (member []byte, score float64) { return s.ordered().at(rank) }

// CountBelowScore counts the members whose score is below the bound, or also equal to it. That
// is the rank at which a range of scores starts or ends.
func (s *SortedSet) CountBelowScore(bound float64, orEqual bool) int {
	if orEqual {
		if math.IsInf(bound, 1) {
			return s.Len()
		}
		bound = math.Nextafter(bound, math.Inf(1))
	}
	return s.ordered().countBefore(key{score: bound})
}

// CountBelowMember is CountBelowScore for names. Like Redis's lexical ranges it is meaningful
// only when names ascend with rank, as when all scores are equal. It bisects ranks, not the
// tree, so that in any other set its answer still does not depend on the layout.
func (s *SortedSet) CountBelowMember(bound []byte, orEqual bool) int {
	return sort.Search(s.Len(), func(rank int) bool {
		member, _ := s.At(rank)
		order := bytes.Compare(member, bound)
		return order > 0 || order == 0 && !orEqual
	})
}

// Ascend yields the entries from a rank up, and nothing if no entry has that rank. The set must
// not change meanwhile.
func (s *SortedSet) Ascend(rank int) iter.Seq2[[]byte, float64] { return s.entries(rank, 1) }

// Descend is Ascend from a rank down.
func (s *SortedSet) Descend(rank int) iter.Seq2[[]byte, float64] { return s.entries(rank, -1) }

func (s *SortedSet) entries(rank, step int) iter.Seq2[[]byte, float64] {
	return func(yield func([]byte, float64) bool) { s.Walk(rank, step, yield) }
}

// Walk is Ascend with a step of 1, and Descend with -1. It names each form, since a
// function that is passed through an interface must be allocated.
func (s *SortedSet) Walk(rank, step int, visit func([]byte, float64) bool) {
	if rank < 0 || rank >= s.Len() {
		return
	}
	switch form := s.ordered().(type) {
	case *packed:
		form.walk(rank, step, visit)
	case *indexed:
		form.walk(rank, step, visit)
	}
}
