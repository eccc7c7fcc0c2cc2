package ledger

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/base/spinlock"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

const (
	// recentRises is how far back the board can be told. A read that lasts longer is held to looser bounds.
	recentRises = 1 << 18
	// Rises are chained by the bands of scores that they pass through, so a row is judged by the few that came near it.
	// Work that grew with a reply's lateness would make the next one later still.
	bandScores, bandChains = 64, 1 << 14
	// countedGrowth is how far above the loaded scores members are told apart by score.
	countedGrowth = 1 << 20
)

// seenBoard holds the highest score that replies have shown for each member. Scores never fall, so that bounds every later
// reply. A page's members are known only when it comes, so the board also tells what had been seen when it was asked for.
type seenBoard struct {
	data   workload.Dataset
	growth []atomic.Uint32
	counts scoreCounts
	recent [recentRises]rise
	latest [bandChains]atomic.Uint64 // the number of each chain's last rise

	// mutex orders the rises. Only a row that seems wrong is judged under it, since several cores check replies.
	mutex sync.Mutex
	rises atomic.Uint64 // the number of the last one, which also names a moment
}

// A rise is a member's way through one band. Readers may meet one that is being overwritten.
type rise struct {
	member   atomic.Uint32
	from, to atomic.Int64
	earlier  atomic.Uint64 // the number of the one before it in its chain
}

func newSeenBoard(data workload.Dataset, growth []atomic.Uint32) *seenBoard {
	b := &seenBoard{data: data, growth: growth, counts: make(scoreCounts, data.ScoreLevels()+countedGrowth)}
	members := make([]int32, data.ScoreLevels())
	for member := range workload.ID(data.Members) {
		members[data.LoadedScore(member)]++
	}
	for score, count := range members {
		b.counts.add(int64(score), count)
	}
	return b
}

func (b *seenBoard) score(member workload.ID) int64 {
	return b.data.LoadedScore(member) + int64(b.growth[member].Load())
}

// lock polls, since a lane that parks needs a hundred times as long to wake as the mutex is held, and others then queue behind it.
func (b *seenBoard) lock() {
	if !spinlock.Until(200*time.Microsecond, b.mutex.TryLock) {
		b.mutex.Lock()
	}
}

// raise notes a score that a reply has shown.
func (b *seenBoard) raise(s standing) {
	if s.score <= b.score(s.member) {
		return
	}
	b.lock()
	defer b.mutex.Unlock()
	from := b.score(s.member)
	if s.score <= from {
		return
	}
	loaded := b.data.LoadedScore(s.member)
	growth := growthOf(s.score, loaded)
	to := loaded + int64(growth)
	b.noteRises(s.member, from, to) // first, so that whoever sees the new score can take it back
	b.growth[s.member].Store(growth)
	b.counts.move(from, to)
}

func (b *seenBoard) noteRises(member workload.ID, from, to int64) {
	for from = max(from, to-2*recentRises*bandScores); from < to; { // any earlier ones would be overwritten at once
		end := min(to, from-from%bandScores+bandScores)
		number, chain := b.rises.Add(1), b.chainOf(from)
		r := &b.recent[number%recentRises]
		r.member.Store(uint32(member))
		r.from.Store(from)
		r.to.Store(end)
		r.earlier.Store(chain.Load())
		chain.Store(number)
		from = end
	}
}

func (b *seenBoard) chainOf(score int64) *atomic.Uint64 {
	return &b.latest[uint64(score)/bandScores%bandChains]
}

// check judges a row of a reply that was asked for at that moment.
func (b *seenBoard) check(asked uint64, rank int64, s standing) error {
	if b.judge(asked, rank, s) == nil {
		return nil
	}
	b.lock() // a member that was just rising may have been counted twice
	defer b.mutex.Unlock()
	return b.judge(asked, rank, s)
}

// judge holds a row to the present board. If it fails that, the rises past its score since it was asked for are taken back.
func (b *seenBoard) judge(asked uint64, rank int64, s standing) error {
	fresh, above := s.score >= b.score(s.member), b.counts.above(s.score)
	if !fresh || rank < above {
		own, passed := b.risesPast(asked, s)
		fresh, above = fresh || own, above-passed
	}
	switch {
	case !fresh:
		return fmt.Errorf("%s has score %d after more was acknowledged", workload.Name(s.member), s.score)
	case rank < max(above, 0) || rank >= int64(b.data.Members):
		return fmt.Errorf("%s cannot have score %d at rank %d", workload.Name(s.member), s.score, rank)
	}
	return nil
}

// risesPast counts the members that may have passed a standing's score since a moment, and tells whether its own may be one.
func (b *seenBoard) risesPast(since uint64, s standing) (own bool, members int64) {
	isForgotten := b.rises.Load()-since > recentRises // a walk would be of no use, and would take a millisecond for each late reply
	for number := b.chainOf(s.score).Load(); number > since && !isForgotten; {
		r := &b.recent[number%recentRises]
		if r.from.Load() <= s.score && s.score < r.to.Load() {
			own = own || workload.ID(r.member.Load()) == s.member
			members++
		}
		earlier := r.earlier.Load()
		if earlier >= number {
			break // it has been overwritten
		}
		number = earlier
	}
	if all := b.rises.Load() - since; all > recentRises {
		return s.score >= b.data.LoadedScore(s.member), int64(all)
	}
	return own, members
}

// scoreCounts is a Fenwick tree of members by score, highest first. Scores beyond it share its first place.
type scoreCounts []atomic.Int32

func (c scoreCounts) place(score int64) int { return len(c) - int(min(max(score, 0), int64(len(c)-1))) }

func (c scoreCounts) add(score int64, members int32) {
	for i := c.place(score); i <= len(c); i += i & -i {
		c[i-1].Add(members)
	}
}

// move leaves alone the sums that cover both scores, which every reader shares.
func (c scoreCounts) move(from, to int64) {
	for left, entered := c.place(from), c.place(to); left != entered && min(left, entered) <= len(c); {
		if entered < left {
			c[entered-1].Add(1)
			entered += entered & -entered
		} else {
			c[left-1].Add(-1)
			left += left & -left
		}
	}
}

// above counts the members that have more than score.
func (c scoreCounts) above(score int64) (members int64) {
	for i := c.place(score) - 1; i > 0; i -= i & -i {
		members += int64(c[i-1].Load())
	}
	return members
}
