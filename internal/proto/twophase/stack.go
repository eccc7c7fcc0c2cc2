package twophase

import (
	"bytes"
	"cmp"
	"slices"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// Provisional takes may lock the same key, and then form a stack (P4). Each has the reply that it gets if those under it run.

// MostStacked bounds a stack, since each take's reply is found by running all that are under it.
const MostStacked = 64

// mostStackWork bounds, for the same reason, a stack's length times its Work. Building it takes half that, or about a commit's time.
const mostStackWork = 1 << 18

// IsFull reports whether no further take may be stacked on some.
func IsFull(stack []*Lock) bool {
	var work int64
	for _, lock := range stack {
		work += lock.Work
	}
	return len(stack) >= MostStacked || int64(len(stack))*work > mostStackWork
}

// LockOfTake returns the lock of a provisional take, given that or any other call under its request ID. It may be nil.
func (r *Records) LockOfTake(c *command.Call) *Lock {
	name := c.Take
	if !r.HasLocks() || c.StepHeader != nil {
		return nil
	}
	if name == nil {
		if name = c.RequestID; !requestid.IsProvisional(name) {
			return nil
		}
	}
	for key := range c.Keys() {
		for _, holder := range r.locksOn(keyNamed(key)) {
			if holder.lock.IsTake && bytes.Equal(holder.lock.Attempt, name) {
				return holder.lock
			}
		}
	}
	return nil
}

func (r *Records) locksOn(key lockedKey) []lockedKey {
	keys := r.value().keys
	first, _ := slices.BinarySearchFunc(keys, key, compareKeys)
	end := first
	for end < len(keys) && compareKeys(keys[end], key) == 0 {
		end++
	}
	return keys[first:end]
}

// Has reports whether a take's lock still stands.
func (r *Records) Has(lock *Lock) bool {
	return slices.ContainsFunc(r.locksOn(lock.keys[0]), func(holder lockedKey) bool { return holder.lock == lock })
}

// ShareTimeOf has a new lock find its keys as the first of its stack does, with nothing more expired.
func (l *Lock) ShareTimeOf(first *Lock) {
	l.OwnTime, l.SetBack, l.Clock = first.OwnTime, first.SetBack, first.Clock
}

// FollowsOnly reports whether all the earlier locks on a take's keys match.
func (r *Records) FollowsOnly(lock *Lock, matches func(*Lock) bool) bool {
	for _, key := range lock.keys {
		for _, other := range r.locksOn(key) {
			if other.lock.Version < lock.Version && !matches(other.lock) {
				return false
			}
		}
	}
	return true
}

// Under returns the takes on which one's reply depends, oldest first. Its own lock need not have been added.
func (r *Records) Under(lock *Lock) []*Lock {
	return r.linkedTo(lock, func(from, other *Lock) bool { return other.Version < from.Version })
}

// Over returns the takes whose replies depend on one, oldest first.
func (r *Records) Over(lock *Lock) []*Lock {
	return r.linkedTo(lock, func(from, other *Lock) bool { return other.Version > from.Version })
}

// linkedTo follows shared keys from take to take.
func (r *Records) linkedTo(lock *Lock, leads func(from, other *Lock) bool) []*Lock {
	var found []*Lock
	seen := map[*Lock]bool{}
	for from, next := lock, 0; ; from, next = found[next], next+1 {
		for _, key := range from.keys {
			for _, holder := range r.locksOn(key) {
				if other := holder.lock; other.IsTake && leads(from, other) && !seen[other] {
					found, seen[other] = append(found, other), true
				}
			}
		}
		if next == len(found) {
			break
		}
	}
	slices.SortFunc(found, func(a, b *Lock) int { return cmp.Compare(a.Version, b.Version) })
	return found
}
