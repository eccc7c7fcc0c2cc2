package twophase

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// Terms are all that a share's outcome depends on, beside its keys. They are those of its Prepare, so
// that the share does at its Finish exactly what it voted.
type Terms struct {
	// OwnTime and SetBack are the partition's. The locked keys stay at that time, so they do not expire (T3).
	OwnTime, SetBack int64
	// Version is given to the keys that the share changes.
	Version uint64
	// Seed and SeedVersion settle random picks. They are those of the first round.
	Seed, SeedVersion uint64
	DiskBytes         int64
	Settings          clustermap.Settings
}

// A Lock is a prepared share. It never changes.
type Lock struct {
	Terms
	// Payload is that of the Prepare. The rest is taken from it.
	Payload     []byte
	Attempt     []byte
	Slot, Pivot clustermap.Slot
	Round       int
	Writes      bool
	// Clock is what the share's commands read as the time.
	Clock int64
	// IsOpen says that it is an open share. Seq is then the entry of its Prepare, and ID and HoldsData are those of its Identity.
	IsOpen, HoldsData bool
	Seq               clustermap.Seq
	ID                []byte
	// Owner says whose block it is. No other restricted user may change or finish it, or get its replies. A pop's is requestid.Unowned.
	Owner requestid.Owner
	// IsAlone says that such a share holds its keys alone (G1).
	IsAlone bool
	// IsPop says that it is a provisional pop, which has no pivot to ask.
	IsPop bool
	// Follows names the pop that such a one is stacked on whatever their keys, and may be nil. See command.Call.Follows.
	Follows []byte
	// Command is such a one's only command as the payload has it, and nil for a block or a script.
	Command []byte
	// Work is what one run of a pop costs, in visits.
	Work int64
	// Undeclared has the keys that a pop's run has used beyond those of its payload, from clustermap.Level7.
	Undeclared [][]byte

	holder holder
	keys   []lockedKey
}

// A holder stands for an attempt in one slot, where a collision costs only time.
type holder uint64

func holderOf(attempt []byte, slot clustermap.Slot) holder {
	return holder(xxh3.Hash(attempt) + uint64(slot))
}

type lockedKey struct {
	hash uint64
	name []byte
	lock *Lock
}

func keyNamed(name []byte) lockedKey { return lockedKey{hash: xxh3.Hash(name), name: name} }

func compareKeys(a, b lockedKey) int {
	if a.hash != b.hash {
		return cmp.Compare(a.hash, b.hash)
	}
	return bytes.Compare(a.name, b.name)
}

func compareHashes(a, b lockedKey) int { return cmp.Compare(a.hash, b.hash) }

// compareHolders also orders the locks that share a key, oldest first.
func compareHolders(a, b lockedKey) int {
	if order := compareKeys(a, b); order != 0 {
		return order
	}
	return cmp.Compare(a.lock.Version, b.lock.Version)
}

// keysOf returns the keys that a call names or watches, sorted and distinct.
func keysOf(c *command.Call) []lockedKey {
	keys := make([]lockedKey, 0, len(c.Watches)+len(c.Commands))
	for name := range c.Keys() {
		keys = append(keys, keyNamed(name))
	}
	slices.SortFunc(keys, compareKeys)
	return slices.CompactFunc(keys, func(a, b lockedKey) bool { return compareKeys(a, b) == 0 })
}

// NewLock returns the lock of a decoded Prepare. It keeps a copy of the payload, into which the share and the step must point.
func NewLock(payload []byte, share *command.Call, s *Step, terms Terms) *Lock {
	kept := bytes.Clone(payload)
	moved := func(part []byte) []byte {
		if len(part) == 0 {
			return kept[:0]
		}
		return kept[uintptr(unsafe.Pointer(&part[0]))-uintptr(unsafe.Pointer(&payload[0])):][:len(part)]
	}
	lock := &Lock{
		Terms: terms, Payload: kept, Attempt: moved(s.Attempt), Slot: s.Slot, Pivot: s.Pivot, Round: s.Round, Writes: share.HasEffect(),
		IsPop: share.PopName != nil, holder: holderOf(s.Attempt, s.Slot), keys: keysOf(share),
	}
	if lock.IsOpen = s.IsOpen && terms.Settings.Level >= clustermap.Level6; lock.IsOpen && s.ID != nil {
		lock.ID, lock.HoldsData = moved(s.ID), s.HoldsData
	}
	if !lock.IsPop && terms.Settings.Level >= clustermap.Level7 {
		lock.Owner = cmp.Or(s.Sender, s.Owner, requestid.Anybody)
	}
	lock.IsAlone = lock.IsOpen && isAloneAt(terms.Settings.Level, share)
	if share.Follows != nil {
		lock.Follows = moved(share.Follows)
	}
	if lock.IsPop && !share.IsBlock && !share.Commands[0].Spec.Is(command.RunsScript) {
		lock.Command = moved(share.Identity)
	}
	lock.Clock = cmp.Or(s.Time, lock.Time())
	for i := range lock.keys {
		lock.keys[i].name, lock.keys[i].lock = moved(lock.keys[i].name), lock
	}
	return lock
}

// WithPayload returns a copy of the lock, with a payload that differs only in what it says of subscribers.
func (l *Lock) WithPayload(payload []byte) *Lock {
	next := *l
	next.Payload, next.keys = payload, slices.Clone(l.keys)
	for i := range next.keys {
		next.keys[i].lock = &next
	}
	return &next
}

// WithUndeclared returns a copy of a pop's lock that has more keys too, which it keeps. They may be repeated.
func (l *Lock) WithUndeclared(names [][]byte) *Lock {
	if len(names) == 0 {
		return l
	}
	slices.SortFunc(names, bytes.Compare)
	next := l.WithPayload(l.Payload)
	next.Undeclared = slices.CompactFunc(names, bytes.Equal)
	for _, name := range next.Undeclared {
		next.keys = append(next.keys, lockedKey{xxh3.Hash(name), name, next})
	}
	slices.SortFunc(next.keys, compareKeys)
	return next
}

// Bytes is about the memory that the lock takes.
func (l *Lock) Bytes() int {
	size := len(l.Payload)
	for _, name := range l.Undeclared {
		size += len(name)
	}
	return size
}

// Covers reports whether the lock has a key.
func (l *Lock) Covers(name []byte) bool {
	_, found := slices.BinarySearchFunc(l.keys, keyNamed(name), compareKeys)
	return found
}

// Time returns the time at which the locked keys stay, in Unix milliseconds. It is about when the lock was taken.
func (l *Lock) Time() int64 { return l.OwnTime - l.SetBack }

// A Commit is the pivot's record of an attempt that has committed. It stays until all its writers have finished (T8).
type Commit struct {
	Attempt []byte
	Pivot   clustermap.Slot
	Writers []clustermap.Slot
	// Time is the block's instant if its shares are open, and otherwise zero.
	Time int64
}

// Records are one partition's locks and commit records: replicated state (T1) that is always in memory. A change returns
// new Records, so a rollback or a snapshot costs nothing, and any goroutine may read them. Nil is empty.
type Records struct {
	locks    []*Lock     // oldest first
	keys     []lockedKey // of all locks, sorted by compareHolders
	commits  []*Commit   // oldest first
	progress []progress
}

// What one partition holds at most. Further attempts abort, and are tried again.
const (
	mostLockedKeys  = 4 * MaxShareKeys
	mostLockedBytes = 4 * MaxShareBytes
	mostLocks       = 4 * MaxSlots
	mostCommits     = 1 << 16
)

func (r *Records) value() Records {
	if r == nil {
		return Records{}
	}
	return *r
}

func (r Records) orNil() *Records {
	if len(r.locks)+len(r.commits) == 0 {
		return nil
	}
	return new(r)
}

// Locks returns the locks, which the caller must not change.
func (r *Records) Locks() []*Lock { return r.value().locks }

// Commits returns the commit records, which the caller must not change.
func (r *Records) Commits() []*Commit { return r.value().commits }

// HasLocks reports whether any key is locked.
func (r *Records) HasLocks() bool { return r != nil && len(r.keys) > 0 }

// LockOn returns the lock that has a key, or nil.
func (r *Records) LockOn(name []byte) *Lock {
	if !r.HasLocks() {
		return nil
	}
	return r.lockOn(keyNamed(name))
}

func (r *Records) lockOn(key lockedKey) *Lock {
	keys := r.value().keys
	if i, found := slices.BinarySearchFunc(keys, key, compareKeys); found {
		return keys[i].lock
	}
	return nil
}

// LockOf returns the lock of a step's attempt in its slot, or nil. Another attempt under the same request ID has no say over it (T5).
func (r *Records) LockOf(s *Step) *Lock {
	own := holderOf(s.Attempt, s.Slot)
	for _, lock := range r.Locks() {
		if lock.Slot == s.Slot && (lock.holder == own && bytes.Equal(lock.Attempt, s.Attempt) || broken.Rule("T5 one attempt finishes another's lock") && s.Kind == Finish) {
			return lock
		}
	}
	return nil
}

// Admits reports whether there is room for a lock, and none of its keys is taken. Provisional pops may share keys, and so may the open shares of one pivot.
func (r *Records) Admits(lock *Lock) bool {
	size := lock.Bytes()
	for _, other := range r.Locks() {
		size += other.Bytes()
	}
	hasRoom := size <= mostLockedBytes && len(r.Locks()) < mostLocks && len(r.value().keys)+len(lock.keys) <= mostLockedKeys
	if broken.Rule("T2 a Prepare passes a lock") {
		return true
	}
	return hasRoom && !slices.ContainsFunc(lock.keys, func(key lockedKey) bool {
		other, own := r.lockOn(key), lock.claim().group
		return other != nil && (!other.IsPop || !lock.IsPop) && (own == alone || other.claim().group != own)
	})
}

// WithLock adds a lock that the records admit.
func (r *Records) WithLock(lock *Lock) *Records {
	next := r.value()
	next.locks, next.keys = append(slices.Clip(next.locks), lock), mergeKeys(next.keys, lock.keys)
	return &next
}

func mergeKeys(older, added []lockedKey) []lockedKey {
	if len(older) == 0 {
		return added
	}
	merged := make([]lockedKey, 0, len(older)+len(added))
	for _, key := range added {
		before, _ := slices.BinarySearchFunc(older, key, compareHolders)
		merged, older = append(append(merged, older[:before]...), key), older[before:]
	}
	return append(merged, older...)
}

// WithoutLock removes one of the locks, or nothing for nil.
func (r *Records) WithoutLock(lock *Lock) *Records {
	if lock == nil {
		return r
	}
	next := *r
	next.locks = without(r.locks, 1, func(other *Lock) bool { return other == lock })
	next.keys = without(r.keys, len(lock.keys), func(key lockedKey) bool { return key.lock == lock })
	return next.orNil()
}

// without is slices.DeleteFunc on a copy, for about count elements.
func without[T any](list []T, count int, leaves func(T) bool) []T {
	kept := make([]T, 0, max(len(list)-count, 0))
	for _, element := range list {
		if !leaves(element) {
			kept = append(kept, element)
		}
	}
	return kept
}

// CommitOf returns the commit record of a step's own attempt (T5), or nil.
func (r *Records) CommitOf(s *Step) *Commit {
	for _, c := range slices.Backward(r.Commits()) {
		if c.Pivot == s.Slot && bytes.Equal(c.Attempt, s.Attempt) {
			return c
		}
	}
	return nil
}

// Confirms reports whether the records, which are those of a lock's pivot, say that its share must run.
func (r *Records) Confirms(lock *Lock) bool {
	return r.CommitOf(&Step{Slot: lock.Pivot, Attempt: lock.Attempt}) != nil
}

// AdmitsCommit reports whether there is room for another commit record.
func (r *Records) AdmitsCommit() bool { return len(r.Commits()) < mostCommits }

// WithCommit adds the commit record of a Decide, in constant time. Of several results from the same Records, only the last may be kept.
func (r *Records) WithCommit(s *Step, time int64) *Records {
	next := r.value()
	next.commits = append(next.commits, &Commit{bytes.Clone(s.Attempt), s.Slot, slices.Clone(s.Writers), time})
	return &next
}

// WithoutCommits removes the commit records of some attempts.
func (r *Records) WithoutCommits(attempts [][]byte) *Records {
	sorted, next := slices.SortedFunc(slices.Values(attempts), bytes.Compare), r.value()
	next.commits = without(next.commits, 0, func(c *Commit) bool {
		_, found := slices.BinarySearchFunc(sorted, c.Attempt, bytes.Compare)
		return found
	})
	return next.orNil()
}

// Append appends the records as varints and strings:
//
//	| count | ( payload | time | set back | version | seed | seed's version | disk bytes | settings ) ... |
//	| count | ( attempt | pivot | count | writer ... ) ... |
//
// A pop's lock ends with its work, and from level 7 with its undeclared keys. An open one ends with its entry and its keys' time. With open shares, the commit records' times follow.
func (r *Records) Append(dst []byte) []byte {
	dst = wire.AppendUint(dst, uint64(len(r.Locks())))
	for _, l := range r.Locks() {
		dst = wire.AppendUint(wire.AppendBytes(dst, l.Payload), uint64(l.OwnTime), uint64(l.SetBack), l.Version, l.Seed, l.SeedVersion, uint64(l.DiskBytes))
		dst = wire.AppendBytes(dst, l.Settings.Append(nil))
		if l.IsPop {
			dst = l.appendPop(dst)
		} else if l.IsOpen {
			dst = wire.AppendUint(dst, uint64(l.Seq), uint64(r.progressOf(l)))
		}
	}
	dst = wire.AppendUint(dst, uint64(len(r.Commits())))
	for _, c := range r.Commits() {
		dst = appendSlots(wire.AppendUint(wire.AppendBytes(dst, c.Attempt), uint64(c.Pivot)), c.Writers)
	}
	if slices.ContainsFunc(r.Commits(), func(c *Commit) bool { return c.Time != 0 }) {
		for _, c := range r.Commits() {
			dst = wire.AppendUint(dst, uint64(c.Time))
		}
	}
	return dst
}

// ParseRecords reads what Append wrote, and keeps none of it.
func ParseRecords(data []byte) (*Records, error) {
	var r Records
	in := wire.NewReader(data)
	for range in.Count() {
		lock, err := readLock(&in)
		if err != nil {
			return nil, err
		}
		if lock.IsOpen {
			lock.Seq = clustermap.Seq(in.Uint())
			if reached := int64(in.Uint()); reached != 0 && r.progressOf(lock) == 0 {
				r.progress = append(r.progress, progress{lock.Slot, lock.Pivot, reached})
			}
		}
		r.locks, r.keys = append(r.locks, lock), append(r.keys, lock.keys...)
	}
	slices.SortFunc(r.keys, compareHolders)
	for left := in.Count(); left > 0 && in.Err() == nil; left-- {
		r.commits = append(r.commits, &Commit{bytes.Clone(in.Bytes()), readSlot(&in), readSlots(&in, nil), 0})
	}
	if in.Len() > 0 {
		for _, c := range r.commits {
			c.Time = readTime(&in)
		}
	}
	return r.orNil(), in.Err()
}

func readLock(in *wire.Reader) (_ *Lock, err error) {
	payload := bytes.Clone(in.Bytes())
	terms := Terms{
		OwnTime: int64(in.Uint()), SetBack: int64(in.Uint()), Version: in.Uint(),
		Seed: in.Uint(), SeedVersion: in.Uint(), DiskBytes: int64(in.Uint()),
	}
	terms.Settings, err = clustermap.ParseSettings(in.Bytes())
	var share command.Call
	var step Step
	if err = errors.Join(err, share.Decode(payload)); err == nil && share.PopName != nil {
		return NewLock(payload, &share, StepOfPop(&share), terms).readPop(in), nil
	}
	if err := errors.Join(err, step.Decode(&share)); err != nil {
		return nil, err
	}
	return NewLock(payload, &share, &step, terms), nil
}
