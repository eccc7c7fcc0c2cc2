package records

import (
	"slices"

	"lanternfall.example/tallow/internal/data/changes"
)

// Each replica keeps a ring of a large sorted set's latest changes, from which its copies pull (see package copies).
// The ring is fed from the change set as that is committed. So no rollback reaches it, and no write of a score can miss it.
// It begins while the set's tree is being built, so it is not new when a move hands over. It ends with that tree, and counts as a part of its memory.

const (
	// ringedSetBytes is the size from which a set has a ring before anybody pulls, so that its copies outlast a failover or a move.
	ringedSetBytes = mebibyte
	// unpulledShare keeps such rings small, since most sets never get a copy, and the cache can't evict a ring to make room.
	unpulledShare = 4
	// leastPulledRingBytes lets the copy of a small set that changes quickly be a little late.
	leastPulledRingBytes = 512 * kibibyte
	// mostRingedBytes bounds what one entry adds, since a commit can't pause, and no pull splits an entry. A larger one restarts the ring.
	mostRingedBytes = 4 * mebibyte
)

// A ringFeed is what a Tx's commit will add to rings.
type ringFeed struct {
	saved []savedSet
	list  changes.List
	pulls []putOffPull
}

// A Puller is given a pull as its Tx commits. The pieces stand for its List, and earlier is the bytes of the Tx's pulls before it.
type Puller interface {
	TakePull(pull changes.Pull, pieces [][]byte, earlier int) (bytes int)
}

// A putOffPull is answered when the ring has been fed so many of the saved sets, and no more. So it ends exactly at its own entry.
type putOffPull struct {
	saved      int
	generation Generation
	cursor     changes.Cursor
	state      changes.State
	puller     Puller
}

// PullAtCommit orders a pull of a sorted set as it is now, which may have changes that are not committed. A rollback cancels it.
func (tx *Tx) PullAtCommit(g Generation, cursor changes.Cursor, state changes.State, puller Puller) {
	tx.feed.pulls = append(tx.feed.pulls, putOffPull{len(tx.feed.saved), g, cursor, state, puller})
}

// A savedSet is a sorted set whose key one entry has taken from one version to another. Each entry
// has its own, since replicas differ in which they commit together, and a cursor must be good at all.
type savedSet struct {
	generation Generation
	from, to   changes.Version
	// Its changes are a part of the feed's list. They came from the change set, up to end.
	listFrom, listTo int
	end              int32
}

func (f *ringFeed) reset() {
	f.pulls = slices.Delete(f.pulls, 0, len(f.pulls))
	if f.saved, f.list = f.saved[:0], f.list[:0]; cap(f.list) > keptChangeBytes || cap(f.saved) > keptUndoSteps {
		*f = ringFeed{}
	}
}

// NoteSaved says that a key with a sorted set's generation has a new version. From is its last, or 0 if it had another value then. It may pause.
func (tx *Tx) NoteSaved(g Generation, size Extent, from, to changes.Version) {
	r, f := tx.partition.findSortedSet(g), &tx.feed
	if r == nil || r.ring == nil && size.Bytes < ringedSetBytes {
		return
	}
	if !r.isPulled {
		size.Bytes /= unpulledShare
	}
	r.growRing(changes.LimitFor(size.Bytes))
	saved := savedSet{generation: g, from: from, to: to, listFrom: len(f.list), end: int32(len(tx.changes.changes))}
	if from == 0 || !tx.listChanges(g, f.endOf(g), saved.end) {
		saved.from, f.list = 0, f.list[:saved.listFrom]
	}
	saved.listTo = len(f.list)
	f.saved = append(f.saved, saved)
}

// endOf returns how much of the change set has been searched for a set's changes.
func (f *ringFeed) endOf(g Generation) int32 {
	for i := len(f.saved) - 1; i >= 0; i-- {
		if f.saved[i].generation == g {
			return f.saved[i].end
		}
	}
	return 0
}

func (tx *Tx) listChanges(g Generation, start, end int32) (fits bool) {
	f, set := &tx.feed, family{uint64(tx.Area), g}
	limit := len(f.list) + mostRingedBytes
	for number := start; number < end && len(f.list) <= limit; number++ {
		switch key, r := tx.changes.key(number), tx.changes.record(number); {
		case spaceOf(key) != spaceScores || familyOf(key) != set:
		case r.Found:
			f.list = f.list.WithScore(NameOfMemberKey(key), ParseScore(r.Value))
		default:
			f.list = f.list.WithRemoval(NameOfMemberKey(key))
		}
		if number > start {
			tx.Step(1)
		}
	}
	return len(f.list) <= limit
}

// feedRings is a part of each commit.
func (tx *Tx) feedRings() {
	fed, pulledBytes := 0, 0
	for i := range tx.feed.pulls {
		p := &tx.feed.pulls[i]
		tx.feedSets(tx.feed.saved[fed:p.saved])
		pull, pieces := tx.partition.Ring(p.generation, p.state.Version).Lend(p.cursor, p.state)
		fed, pulledBytes = p.saved, pulledBytes+p.puller.TakePull(pull, pieces, pulledBytes)
	}
	tx.feedSets(tx.feed.saved[fed:])
	tx.feed.reset()
}

func (tx *Tx) feedSets(sets []savedSet) {
	for _, saved := range sets {
		switch r := tx.partition.findSortedSet(saved.generation); {
		case r == nil || r.ring == nil:
		case saved.from == 0:
			r.ring.Restart(saved.to)
		default:
			r.ringFrom(saved.from).Add(tx.feed.list[saved.listFrom:saved.listTo], saved.to)
		}
	}
}

// growRing gives the set a ring with at least some limit.
func (r *residentSet) growRing(limit int) {
	if r.ring == nil {
		r.ring = new(changes.Ring)
	}
	r.ring.Limit = max(r.ring.Limit, limit)
}

// ringFrom restarts the set's ring, unless its head is some version.
func (r *residentSet) ringFrom(head changes.Version) *changes.Ring {
	if r.ring.Head() != head {
		r.ring.Restart(head)
	}
	return r.ring
}

func (r *residentSet) ringBytes() int64 {
	if r.ring == nil {
		return 0
	}
	return int64(r.ring.Bytes())
}

// Ring returns the ring of a sorted set that is at some version, for a pull. That of a set which is not in memory is empty.
func (p *Partition) Ring(g Generation, version changes.Version) *changes.Ring {
	r := p.findSortedSet(g)
	if r == nil {
		r = new(residentSet)
	}
	r.notePulled()
	return r.ringFrom(version)
}

// IsPulled reports whether a sorted set is in memory, and has had a pull or ExpectPulls.
func (p *Partition) IsPulled(g Generation) bool {
	r := p.findSortedSet(g)
	return r != nil && r.isPulled
}

// ExpectPulls gives a sorted set that is in memory the ring that a pull would.
func (p *Partition) ExpectPulls(g Generation) {
	if r := p.findSortedSet(g); r != nil {
		r.notePulled()
	}
}

func (r *residentSet) notePulled() {
	r.isPulled = true
	r.growRing(leastPulledRingBytes)
}
