package zset

import "testing"

// find looks up some members at the latest instant.
func (m *sharedModel) find(names ...[]byte) *Findings {
	m.seal()
	instant := m.sealed[len(m.sealed)-1].Instant
	instant.Reach()
	m.sealed = nil
	var found Findings
	instant.Find(names, &found)
	return &found
}

func TestFindingsOfAnyAgeGiveNoStaleScore(t *testing.T) {
	m, adopted := newSharedModel(t), 0
	type lookup struct {
		*Findings
		names [][]byte
	}
	var waiting []lookup
	for range 400 {
		names := make([][]byte, m.IntN(2*prefetchBatch))
		for i := range names {
			names[i] = m.anyMember()
		}
		waiting = append(waiting, lookup{m.find(names...), names})
		if m.incrementSome(m.IntN(200)); m.IntN(100) == 0 {
			member := m.anyMember()
			m.set.Remove(member)
			delete(m.scores, string(member))
		}
		some := waiting[max(len(waiting)-1-m.IntN([]int{4, 200}[m.IntN(2)]), 0)]
		adopted += m.set.Adopt(some.Findings)
		for _, name := range some.names {
			m.increment(Increment{name, 1})
		}
	}
	checkWhole(t, m.set, modelOf(m.scores))
	equal(t, "many were adopted", adopted > 2000, true)
}

func TestOnlyAMemberThatHasNotMovedIsAdopted(t *testing.T) {
	member, other := []byte("1000"), []byte("2000")
	moveOther := func(m *sharedModel, times int) {
		for range times {
			if m.set.queue().isFull() {
				m.find()
			}
			m.increment(Increment{other, 1})
		}
	}
	for name, c := range map[string]struct {
		meanwhile func(*sharedModel)
		want      int
	}{
		"nothing":              {func(*sharedModel) {}, 1},
		"many moves of others": {func(m *sharedModel) { moveOther(m, chainedMoves-1) }, 1},
		"its move, since made": {func(m *sharedModel) { m.increment(Increment{member, 1}); moveOther(m, chainedMoves-2) }, 0},
		"its move, forgotten":  {func(m *sharedModel) { m.increment(Increment{member, 1}); moveOther(m, chainedMoves) }, 0},
		"a change outside the queue": {func(m *sharedModel) {
			m.set.takeOver()
			for range leastCalm {
				m.increment(Increment{member, 1})
			}
			m.seal()
		}, 0},
		"another set": {func(m *sharedModel) { m.set = newSharedModel(t).set }, 0},
	} {
		m := newSharedModel(t)
		found := m.find(member, []byte("absent"))
		c.meanwhile(m)
		equal(t, "adopted after "+name, m.set.Adopt(found), c.want)
	}
}
