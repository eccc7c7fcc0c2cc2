package ledger

import (
	"fmt"
	"sync"
	"sync/atomic"

	"lanternfall.example/tallow/internal/tools/bench/workload"
)

const (
	// recentRises is how far back the board can be told, which bounds the work for a row. A read that lasts longer is held to looser bounds.
	recentRises = 1 << 14
	// countedGrowth is how far above the loaded scores members are told apart by score.
	countedGrowth = 1 << 20
)

// seenBoard holds the highest score that replies have shown for each member. Scores never fall, so that bounds every later
// reply. A page's members are known only when it comes, so the board also tells what had been seen when it was asked for.
type seenBoard struct {
	data   workload.Dataset
	growth []atomic.Uint32

	// mutex orders the rises. Most rows of a page are judged without it, since several cores check replies.
	mutex  sync.Mutex
	counts scoreCounts
	recent [recentRises]rise
	rises  atomic.Uint64 // also names a moment
}

type rise struct {
	member   workload.ID
	from, to int64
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

// raise notes a score that a reply has shown.
func (b *seenBoard) raise(s standing) {
	if s.score <= b.score(s.member) {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	from := b.score(s.member)
	if s.score <= from {
		return
	}
	b.growth[s.member].Store(growthOf(s.score, b.data.LoadedScore(s.member)))
	to := b.score(s.member)
	b.counts.move(from, to)
	b.recent[b.rises.Load()%recentRises] = rise{s.member, from, to}
	b.rises.Add(1)
}

// check judges a row of a reply that was asked for at that moment.
func (b *seenBoard) check(asked uint64, rank int64, s standing) error {
	least, above := b.bounds(asked, rank, s)
	switch {
	case s.score < least:
		return fmt.Errorf("%s has score %d after %d was acknowledged", workload.Name(s.member), s.score, least)
	case rank < above || rank >= int64(b.data.Members):
		return fmt.Errorf("%s cannot have score %d at rank %d", workload.Name(s.member), s.score, rank)
	}
	return nil
}

// bounds returns the least score and rank that a row may show. It looks back only if the row fails the present ones.
func (b *seenBoard) bounds(asked uint64, rank int64, s standing) (least, above int64) {
	if least, above = b.score(s.member), b.counts.above(s.score); s.score >= least && rank >= above {
		return least, above
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	least, above = b.score(s.member), b.counts.above(s.score)
	moment := b.rises.Load()
	if moment-asked > recentRises {
		return b.data.LoadedScore(s.member), above - int64(moment-asked)
	}
	for ; moment > asked && (s.score < least || rank < above); moment-- {
		undone := b.recent[(moment-1)%recentRises]
		if undone.member == s.member {
			least = undone.from
		}
		if undone.from <= s.score && s.score < undone.to {
			above--
		}
	}
	return least, above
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
