package zset

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// A sharedModel is a shared set, its gate, and what it should hold now and at each sealed instant that it has yet to reach.
type sharedModel struct {
	*rand.Rand
	t         *testing.T
	set       *SortedSet
	scores    map[string]float64
	sealed    []sealedScores
	excluding bool
}

type sealedScores struct {
	Instant
	scores map[string]float64
}

const sharedMembers = leastDeferring + 100

func newSharedModel(t *testing.T) *sharedModel {
	limits := DefaultLimits
	limits.LeafEntries, limits.BranchChildren = 6, 5
	m := &sharedModel{Rand: rand.New(rand.NewPCG(1, 1)), t: t, set: limits.NewSortedSet(), scores: map[string]float64{}}
	for i := range sharedMembers {
		m.increment(Increment{Member: []byte(strconv.Itoa(i))})
	}
	m.set.Share(m)
	m.incrementSome(leastCalm)
	m.seal()
	return m
}

func (m *sharedModel) CatchUp() {
	if last := len(m.sealed) - 1; last >= 0 {
		m.reach(last)
	}
}

func (m *sharedModel) Exclude() {
	m.CatchUp()
	m.excluding = true
}

func (m *sharedModel) reach(i int) {
	instant := &m.sealed[i]
	if m.IntN(2) == 0 {
		instant.Prepare()
	}
	instant.Reach()
	checkWhole(m.t, instant.Set(), modelOf(instant.scores))
	m.sealed = m.sealed[i+1:]
}

func (m *sharedModel) seal() {
	m.sealed, m.excluding = append(m.sealed, sealedScores{m.set.Seal(), maps.Clone(m.scores)}), false
}

func modelOf(scores map[string]float64) (m model) {
	for name, score := range scores {
		m = append(m, pair{name, score})
	}
	slices.SortFunc(m, comparePairs)
	return m
}

// anyMember is often one of a few, which then have several moves in the queue. So have some that are new, with names of any length.
func (m *sharedModel) anyMember() []byte {
	if m.IntN(50) == 0 {
		return []byte(strings.Repeat(strconv.Itoa(-len(m.scores)/4), []int{0, 1, 12, 60}[m.IntN(4)]))
	}
	return []byte(strconv.Itoa(m.IntN([]int{20, sharedMembers}[m.IntN(2)])))
}

func (m *sharedModel) increment(next Increment) {
	want, wanted := m.scores[string(next.Member)]
	old, existed := m.set.Increment(next.Member, next.Amount)
	equal(m.t, "existed", existed, wanted)
	equal(m.t, "old score", old, want)
	if !math.IsNaN(next.Amount) {
		m.scores[string(next.Member)] += next.Amount
	}
}

func (m *sharedModel) incrementSome(count int) {
	batch := make([]Increment, count)
	for i := range batch {
		batch[i] = Increment{m.anyMember(), []float64{0, 1, -7, 30, math.NaN()}[m.IntN(5)]}
	}
	m.set.Prefetch(batch[:m.IntN(count+1)])
	for _, next := range batch {
		m.increment(next)
	}
}

func TestEachInstantShowsTheScoresAtItsSealing(t *testing.T) {
	m, deferred := newSharedModel(t), 0
	for range 500 {
		m.incrementSome(m.IntN(200))
		switch member := m.anyMember(); m.IntN(40) {
		case 0:
			m.set.Remove(member)
			delete(m.scores, string(member))
		case 1:
			m.incrementSome(2 * queueMoves)
		case 2:
			checkWhole(t, m.set, modelOf(m.scores))
		case 3:
			m.seal()
			equalEntries(t, "by hash", slices.SortedFunc(slices.Values(collect(m.set.ByHash(0), -1)), comparePairs), modelOf(m.scores))
		default:
			equal(t, "length", m.set.Len(), len(m.scores))
			score, _ := m.set.Score(member)
			equal(t, "score", score, m.scores[string(member)])
		}
		if !m.excluding {
			deferred++
		}
		if m.seal(); m.IntN(8) == 0 {
			m.reach(m.IntN(len(m.sealed)))
		}
	}
	m.incrementSome(10)
	m.Exclude()
	m.set.Unshare()
	checkWhole(t, m.set, modelOf(m.scores))
	equal(t, "most batches left the readers in", deferred > 350, true)
}

func TestMoversPanicIsLeftToTheOwner(t *testing.T) {
	m := newSharedModel(t)
	m.CatchUp()
	m.increment(Increment{[]byte("1"), 1})
	instant := m.set.Seal()
	m.set.form.(*indexed).tree.root = nil
	instant.Prepare()
	instant.Reach()
	equal(t, "the readers' set", instant.Set(), nil)
	m.set.Unshare()
	m.set.Share(m)
	defer func() {
		cause, _ := recover().(string)
		equal(t, "the owner has the mover's panic", strings.HasPrefix(cause, "move a member"), true)
	}()
	m.set.Rank([]byte("1"))
}
