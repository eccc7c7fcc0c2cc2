package twophase

import (
	"iter"
	"math"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file has a Gate judge those who may use a key beside its open shares: further such shares, and calls that run ahead of them.

// A claim is a lock, or a logged step that will take one.
type claim struct {
	holder holder
	group  group
	// seq is the entry of an open share's Prepare.
	seq  clustermap.Seq
	keys []lockedKey // sorted
	// isOpen is set for an open share, whatever its group.
	isOpen bool
}

func (l *Lock) claim() claim {
	return claim{l.holder, groupOf(l.IsOpen && !l.IsAlone, l.Pivot), l.Seq, l.keys, l.IsOpen}
}

// yields reports whether a call may run first that arrived when the log ended at some entry. The share's block is then decided after the call began.
func (c claim) yields(arrivedAfter clustermap.Seq) bool {
	return c.group != alone && (c.seq > arrivedAfter || broken.Rule("G4 a call passes the shares that it found"))
}

// covers reports whether the claim has all of some keys. On any other, a call might see what has been written since the share's block was decided.
func (c claim) covers(keys []lockedKey, compare func(a, b lockedKey) int) bool {
	return broken.Rule("G4 a call passes a share that lacks one of its keys") || !slices.ContainsFunc(keys, func(key lockedKey) bool {
		_, found := slices.BinarySearchFunc(c.keys, key, compare)
		return !found
	})
}

// has goes by hashes, which is all that the gate needs.
func (c claim) has(key lockedKey) bool {
	_, found := slices.BinarySearchFunc(c.keys, key, compareHashes)
	return found
}

// claims yields the locks on a key, oldest first: those of now, or those at the end of the log.
func (g *Gate) claims(records *Records, key lockedKey, atEnd bool) iter.Seq[claim] {
	return func(yield func(claim) bool) {
		for _, held := range records.locksOn(key) {
			if (!atEnd || g.finishing[held.lock.holder] == 0) && !yield(held.lock.claim()) {
				return
			}
		}
		for i := 0; atEnd && i < len(g.logged); i++ {
			if c := g.logged[i].claim; c.has(key) && g.finishing[c.holder] < c.seq && !yield(c) {
				return
			}
		}
	}
}

// HasOpenShare reports whether one will hold a key at the end of the log.
func (g *Gate) HasOpenShare(records *Records, key []byte) bool {
	for c := range g.claims(records, keyNamed(key), true) {
		if c.isOpen {
			return true
		}
	}
	return false
}

// judgeOpen lets an open Prepare join its group, unless another has one of its keys or has waited longer for it.
func (g *Gate) judgeOpen(records *Records, v *Visitor) Verdict {
	self, own, verdict := v.holder(), v.group(), Pass
	for key := range v.keys {
		for c := range g.claims(records, key, true) {
			if c.holder == self { // it is a repeat
				return Pass
			} else if c.group != own {
				verdict = Hold
			}
		}
		if first, waits := g.wanted[key.hash]; waits && first.rivals.firstAgainst(own) < v.Rank() {
			verdict = Hold
		}
	}
	return verdict
}

// judgeFinish holds a Finish until its predecessor's is in the log (G3).
func (g *Gate) judgeFinish(records *Records, s *Step) Verdict {
	after := holderOf(s.Turn.After, s.Slot)
	if !records.IsEarly(s) || g.finishing[after] != 0 {
		return Pass
	}
	if g.early == nil {
		g.early = map[holder]holder{}
	}
	if s.Turn.Time != 0 {
		g.early[holderOf(s.Attempt, s.Slot)] = after
	}
	return Hold
}

// HoldsUp reports whether later shares wait for a lock's Finish, which has not come. Its block has then committed.
func (g *Gate) HoldsUp(lock *Lock) bool {
	if _, hasCome := g.early[lock.holder]; hasCome {
		return false
	}
	for _, after := range g.early {
		if after == lock.holder {
			return true
		}
	}
	return false
}

// judgeAhead decides for a call whose keys only open shares hold, each of them all its keys. It waits for those that it found (G4).
func (g *Gate) judgeAhead(records *Records, v *Visitor) (verdict Verdict, isDecided bool) {
	var keys []lockedKey
	verdict = PassAhead
	for key := range v.keys {
		for c := range g.claims(records, key, v.Logged) {
			if keys == nil && c.group != alone {
				keys = keysOf(v.Call)
			}
			if c.group == alone || len(keys) > 1 && !c.covers(keys, compareHashes) {
				return Pass, false
			}
			if isDecided = true; !c.yields(v.ArrivedAfter) {
				if verdict = Hold; len(keys) == 1 {
					return Hold, true
				}
			}
		}
	}
	return verdict, isDecided
}

// rivals has the lowest Ranks of a key's waiters, as far as they keep open shares from it.
type rivals struct {
	// first is that of a waiter in group, and second the lowest outside that.
	first, second int64
	group         group
}

var noRivals = rivals{first: math.MaxInt64, second: math.MaxInt64}

func (r *rivals) add(rank int64, of group) {
	switch {
	case of == r.group:
		r.first = min(r.first, rank)
	case rank < r.first:
		*r = rivals{rank, r.first, of}
	default:
		r.second = min(r.second, rank)
	}
}

func (r *rivals) firstAgainst(open group) int64 {
	if open == r.group {
		return r.second
	}
	return r.first
}
