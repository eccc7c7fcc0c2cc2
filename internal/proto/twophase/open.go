package twophase

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"slices"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
)

// This file has what the records and steps know of open shares (G1 to G6). sharelists.go says which may be open, and sharing.go has the gate's part.

// A group names those who may hold a key together: the open shares of one pivot (G1).
type group int32

// alone is the group of any other holder.
const alone group = 0

// isAloneAt reports whether an open share holds its keys alone. None does below clustermap.Level7.
func isAloneAt(level clustermap.Level, share *command.Call) bool {
	return level >= clustermap.Level7 && SharingOf(share.Commands) != Together
}

func groupOf(isShared bool, pivot clustermap.Slot) group {
	if !isShared {
		return alone
	}
	return broken.If("G1 open shares of different pivots hold a key together", 1, group(pivot)+1)
}

// A Turn is when an open share runs (G2).
type Turn struct {
	// Time is the block's instant, in Unix milliseconds. It is zero if the Finish only collects replies.
	Time int64
	// After names the attempt whose share in the slot must have gone, and may be nil.
	After []byte
}

// An Order has the turns of a committed attempt's open shares.
type Order struct {
	Time int64
	// earlier has only the slots in which a share has a predecessor.
	earlier []predecessor
}

type predecessor struct {
	slot    clustermap.Slot
	attempt []byte
}

// TurnIn returns the turn of one slot's share.
func (o *Order) TurnIn(slot clustermap.Slot) Turn {
	if i := slices.IndexFunc(o.earlier, func(p predecessor) bool { return p.slot == slot }); i >= 0 {
		return Turn{o.Time, o.earlier[i].attempt}
	}
	return Turn{Time: o.Time}
}

// Append appends the order as varints and strings:
//
//	| time | count | ( slot | attempt ) ... |
func (o *Order) Append(dst []byte) []byte {
	dst = wire.AppendUint(dst, uint64(o.Time), uint64(len(o.earlier)))
	for _, p := range o.earlier {
		dst = wire.AppendBytes(wire.AppendUint(dst, uint64(p.slot)), p.attempt)
	}
	return dst
}

// ReadOrder reads what Append wrote, and points into it.
func ReadOrder(in *wire.Reader) Order {
	o := Order{Time: readTime(in)}
	for range readBelow(in, MaxSlots+1) {
		o.earlier = append(o.earlier, predecessor{readSlot(in), in.Bytes()})
	}
	return o
}

// OrderOf returns the order of one of the commit records, which has open shares. In each slot, the predecessor is the pivot's
// latest record before it. If the true one has been forgotten, that has run, and so have all before it.
// Below clustermap.Level7 a block that only reads may have two records.
func (r *Records) OrderOf(commit *Commit) Order {
	var wanted [clustermap.SlotCount / 64]uint64
	for _, slot := range commit.Writers {
		wanted[slot/64] |= 1 << (slot % 64)
	}
	order, isBefore := Order{Time: commit.Time}, false
	for _, other := range slices.Backward(r.Commits()) {
		if !isBefore || other.Pivot != commit.Pivot || other.Time == 0 || bytes.Equal(other.Attempt, commit.Attempt) {
			isBefore = isBefore || other == commit && !broken.Rule("G2 a commit names no predecessors")
			continue
		}
		for _, slot := range other.Writers {
			if bit := uint64(1) << (slot % 64); wanted[slot/64]&bit != 0 {
				wanted[slot/64] &^= bit
				order.earlier = append(order.earlier, predecessor{slot, other.Attempt})
			}
		}
	}
	return order
}

// IsEarly reports whether a Finish has come before its turn (G3).
func (r *Records) IsEarly(finish *Step) bool {
	return len(finish.Turn.After) > 0 && !broken.Rule("G3 a share runs before its predecessor") &&
		r.LockOf(&Step{Slot: finish.Slot, Attempt: finish.Turn.After}) != nil
}

// Finishes returns those of the committed shares and pops among the locks, in an order in which they can run.
// pivotOf returns the records of a lock's pivot, as of the same instant.
func (r *Records) Finishes(pivotOf func(*Lock) *Records) (finishes []Step) {
	places := map[string]int{}
	for _, lock := range r.Locks() {
		commits := pivotOf(lock).Commits()
		place := slices.IndexFunc(commits, func(c *Commit) bool { return c.Pivot == lock.Pivot && bytes.Equal(c.Attempt, lock.Attempt) })
		if place < 0 {
			continue
		}
		finishes = append(finishes, Step{
			Kind: Finish, Slot: lock.Slot, Attempt: lock.Attempt, Commit: true, IsOpen: lock.IsOpen, Turn: Turn{Time: commits[place].Time},
		})
		if lock.IsOpen && !broken.Rule("G3 a cut runs shares in the order of their locks") {
			places[string(lock.Attempt)] = place
		}
	}
	slices.SortStableFunc(finishes, func(a, b Step) int { return cmp.Compare(places[string(a.Attempt)], places[string(b.Attempt)]) })
	return finishes
}

// A progress is the time, on the partition's own line, at which a pivot's last share ran in a slot where others are still open.
type progress struct {
	slot, pivot clustermap.Slot
	ownTime     int64
}

func (p progress) isOf(lock *Lock) bool {
	return lock.IsOpen && lock.Slot == p.slot && lock.Pivot == p.pivot
}

// progressOf returns zero if there is none.
func (r *Records) progressOf(lock *Lock) int64 {
	for _, p := range r.value().progress {
		if p.isOf(lock) {
			return p.ownTime
		}
	}
	return 0
}

// OwnTimeOf returns the time at which the keys stay whose oldest lock this is, on the partition's own line (T3, G6).
func (r *Records) OwnTimeOf(lock *Lock) int64 {
	if lock.IsAlone { // it may have to run as it was tried
		return lock.OwnTime
	}
	return broken.If("G6 a Finish does not move its keys' time", lock.OwnTime, max(lock.OwnTime, r.progressOf(lock)))
}

// WithoutOpen removes the lock of an open share. ownTime is when that has run, or zero if it has been dropped.
func (r *Records) WithoutOpen(lock *Lock, ownTime int64) *Records {
	reached, next := progress{lock.Slot, lock.Pivot, ownTime}, r.WithoutLock(lock).value()
	if i := slices.IndexFunc(next.progress, func(p progress) bool { return p.isOf(lock) }); i >= 0 {
		reached.ownTime = max(ownTime, next.progress[i].ownTime)
		next.progress = slices.Concat(next.progress[:i], next.progress[i+1:])
	}
	if reached.ownTime != 0 && slices.ContainsFunc(next.locks, reached.isOf) {
		next.progress = append(slices.Clip(next.progress), reached)
	}
	return next.orNil()
}

// Passage returns the keys of a call that may run ahead of the shares which hold them, as a lock with their time. It returns nil for any other call (G4).
func (r *Records) Passage(c *command.Call) *Lock {
	keys := keysOf(c)
	var oldest *Lock
	for _, key := range keys {
		for _, held := range r.locksOn(key) {
			if !held.lock.claim().yields(c.PassesAfter) || len(keys) > 1 && !held.lock.claim().covers(keys, compareKeys) {
				return nil
			}
			oldest = cmp.Or(oldest, held.lock)
		}
	}
	if oldest == nil {
		return nil
	}
	return &Lock{Terms: Terms{OwnTime: r.OwnTimeOf(oldest)}, keys: keys}
}

// A Receipt is what the pivot stores under the request ID of a block with open shares, whose own slots keep their replies (G5).
type Receipt struct {
	Attempt []byte
	// Replies is the array of the pivot's own.
	Replies []byte
}

// A receipt is an error that starts with UNKNOWN, which is the truth for whoever can't collect the rest.
const receiptStart = "UNKNOWN this block has run: "

// Append appends the receipt as a neutral reply.
func (r Receipt) Append(dst []byte) []byte {
	text := append(append(append(make([]byte, 0, 512), receiptStart...), r.Attempt...), ' ')
	return resp.AppendError(dst, string(base64.RawStdEncoding.AppendEncode(text, r.Replies)))
}

// ParseReceipt reports whether a neutral reply is a receipt.
func ParseReceipt(reply []byte) (_ Receipt, isReceipt bool) {
	text, isReceipt := bytes.CutPrefix([]byte(resp.ErrorMessage(reply)), []byte(receiptStart))
	if !isReceipt {
		return Receipt{}, false
	}
	attempt, encoded, _ := bytes.Cut(text, []byte(" "))
	replies, err := base64.RawStdEncoding.AppendDecode(nil, encoded)
	_, badName := requestid.Parse(attempt)
	return Receipt{attempt, replies}, err == nil && badName == nil
}
