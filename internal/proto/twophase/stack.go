package twophase

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// Provisional pops may lock the same key, and then form a stack (P4). Each has the reply that it gets if those under it run.

// MostStacked bounds a stack, since each pop's reply is found by running all that are under it.
const MostStacked = 64

// mostStackWork bounds, for the same reason, a stack's length times its Work. Building it takes half that, or about a commit's time.
const mostStackWork = 1 << 18

// IsFull reports whether no further pop may be stacked on some.
func IsFull(stack []*Lock) bool {
	var work int64
	for _, lock := range stack {
		work += lock.Work
	}
	return len(stack) >= MostStacked || int64(len(stack))*work > mostStackWork
}

// LockOfPop returns the lock of a provisional pop, given that or any other call under its request ID. It may be nil.
func (r *Records) LockOfPop(c *command.Call) *Lock {
	name := c.PopName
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
			if holder.lock.IsPop && bytes.Equal(holder.lock.Attempt, name) {
				return holder.lock
			}
		}
	}
	return nil
}

// locksOn returns the holders of a key, oldest first.
func (r *Records) locksOn(key lockedKey) []lockedKey {
	keys := r.value().keys
	first, found := slices.BinarySearchFunc(keys, key, compareKeys)
	if !found {
		return nil
	}
	keys = keys[first:]
	return keys[:sort.Search(len(keys), func(i int) bool { return compareKeys(keys[i], key) != 0 })]
}

// Has reports whether a pop's lock still stands.
func (r *Records) Has(lock *Lock) bool {
	keys := r.value().keys
	i, found := slices.BinarySearchFunc(keys, lock.keys[0], compareHolders)
	return found && keys[i].lock == lock
}

// Followed returns the lock that a pop's Follows names, or nil if there is none.
func (r *Records) Followed(lock *Lock) *Lock {
	if lock.Follows == nil {
		return nil
	}
	for _, other := range slices.Backward(r.Locks()) {
		if other.IsPop && other.Version < lock.Version && bytes.Equal(other.Attempt, lock.Follows) {
			return other
		}
	}
	return nil
}

// DirectlyUnder yields the pop that one follows, and the last before it on each of its keys. It may yield a pop more than once.
func (r *Records) DirectlyUnder(lock *Lock) iter.Seq[*Lock] {
	return func(yield func(*Lock) bool) {
		if followed := r.Followed(lock); followed != nil && !yield(followed) {
			return
		}
		keys := r.value().keys
		for _, key := range lock.keys {
			i, _ := slices.BinarySearchFunc(keys, key, compareHolders)
			if i > 0 && compareKeys(keys[i-1], key) == 0 && keys[i-1].lock.IsPop && !yield(keys[i-1].lock) {
				return
			}
		}
	}
}

// Under returns the pops on which one's reply depends, oldest first. Its own lock need not have been added.
func (r *Records) Under(lock *Lock) []*Lock {
	var under []*Lock
	var linked links
	linked.add(lock, lock.Follows)
	for _, other := range slices.Backward(r.Locks()) {
		if other.Version < lock.Version && linked.reach(other, other.Attempt) {
			under = append(under, other)
			linked.add(other, other.Follows)
		}
	}
	slices.Reverse(under)
	return under
}

// Over returns the pops whose replies depend on one, oldest first.
func (r *Records) Over(lock *Lock) []*Lock {
	var over []*Lock
	var linked links
	linked.add(lock, lock.Attempt)
	for _, other := range r.Locks() {
		if other.Version > lock.Version && linked.reach(other, other.Follows) {
			over = append(over, other)
			linked.add(other, other.Attempt)
		}
	}
	return over
}

// links has the keys and the names by which some pops are tied to others.
type links struct {
	keys  []lockedKey // sorted
	names [][]byte
}

func (l *links) add(lock *Lock, name []byte) {
	if name != nil {
		l.names = append(l.names, name)
	}
	if l.keys == nil {
		l.keys = slices.Clip(lock.keys) // so that an insertion copies them
		return
	}
	for _, key := range lock.keys {
		if i, found := slices.BinarySearchFunc(l.keys, key, compareKeys); !found {
			l.keys = slices.Insert(l.keys, i, key)
		}
	}
}

// reach reports whether a lock is a pop with one of the keys, or the name is one of the names.
func (l *links) reach(lock *Lock, name []byte) bool {
	sharesKey := func(key lockedKey) bool {
		_, found := slices.BinarySearchFunc(l.keys, key, compareKeys)
		return found
	}
	isName := func(other []byte) bool { return bytes.Equal(other, name) }
	return lock.IsPop && (slices.ContainsFunc(lock.keys, sharesKey) || name != nil && slices.ContainsFunc(l.names, isName))
}
