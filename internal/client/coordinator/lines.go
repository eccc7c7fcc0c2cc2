package coordinator

import (
	"cmp"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// To pass a lock from one block to the next takes two commits or more. So a transaction that has met a lock starts a line, in
// which the client's later ones for those keys wait. All that have gathered then run together, as one block (convoy.go).

// Lines has the lines of one client. It is safe for concurrent use, and the zero value is empty.
type Lines struct {
	mu    sync.Mutex
	byKey map[lineKey]*line
}

type lineKey struct {
	class class
	hash  uint64
}

// A class has what the transactions of a line must agree in, since one's host serves them all.
type class struct {
	writes, takes, isProgram bool
	// board is the hash of a pivot's key that may be a busy board, which no other block's pivot may displace.
	board uint64
}

// A line ends when it is empty.
type line struct {
	lines *Lines
	class class
	// waiting is in order of age. Lines.mu guards it.
	waiting []*Transaction

	// The rest belongs to the host, which is that of the line's first transaction.
	host Host
	// contended has the hashes of the keys in whose slots the last convoy has met a lock, or expected one.
	contended map[uint64]bool
	convoy    *convoy
	// room is the most riders for the next convoy. It falls to what a convoy has kept, and then grows slowly.
	room int
}

// The weight of a block is about its size in bytes.
const heaviestRider, heaviestConvoy, mostRiders = 16 << 10, 64 << 10, 64

func (t *Transaction) weight() (weight int) {
	const besidesArgument = 32
	for i := range t.Commands {
		for _, arg := range t.Commands[i].Args {
			weight += len(arg) + besidesArgument
		}
	}
	return weight
}

// mayRide reports whether the transaction would do the same as a part of a larger block.
func (t *Transaction) mayRide() bool {
	needsOwnID := t.givenID != nil || t.writes && !t.HidesOwnID
	mayStopBlock := len(t.Watches) > 0 || t.PopsAgain
	isEarly := t.awaitsTurn && !broken.Rule("G8 a block joins a convoy before its turn")
	if t.Lines == nil || isEarly || t.goesAlone || t.sparesPivot || needsOwnID || mayStopBlock {
		return false
	}
	for i := range t.Commands {
		if cmd := &t.Commands[i]; cmd.Strict || cmd.HasVersion || maySeeVersions(cmd) {
			return false
		}
	}
	return t.weight() <= heaviestRider && !t.Opens()
}

// maySeeVersions reports whether a call could tell that the blocks of a convoy give a key the same version.
func maySeeVersions(cmd *command.Command) bool {
	return cmd.Spec.Is(command.ReadsVersion) || cmd.Spec.Is(command.RunsScript) && !cmd.SpansSlots()
}

func (t *Transaction) class() class {
	c := class{writes: t.writes, isProgram: t.isProgram}
	var taking command.Taking
	for i := range t.Commands {
		cmd := &t.Commands[i]
		taking.Add(cmd)
		if cmd.Spec.Is(command.AddsScores) && command.SameSlot(cmd.Key, t.pivotKey) {
			c.board = xxh3.Hash(t.pivotKey)
		}
	}
	c.takes = taking.Takes
	return c
}

// keysToLock yields the named keys that the transaction would lock without any contention.
func (t *Transaction) keysToLock(yield func([]byte) bool) {
	pivot := clustermap.SlotOf(t.pivotKey)
	for i := range t.Commands {
		cmd := &t.Commands[i]
		if !cmd.SpansSlots() && clustermap.SlotOf(cmd.Key) == pivot {
			continue
		}
		for key := range cmd.Keys() {
			if !yield(key) {
				return
			}
		}
	}
}

// joinLine reports whether a convoy will make the transaction's next attempt.
func (t *Transaction) joinLine() bool {
	if !t.mayRide() {
		return false
	}
	var isNew bool
	if t.line, isNew = t.Lines.join(t); t.line == nil {
		return false
	}
	if t.effect = undecided; isNew {
		t.line.depart()
	}
	return true
}

func (ls *Lines) join(t *Transaction) (l *line, isNew bool) {
	class := t.class()
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for key := range t.keysToLock {
		if l = ls.byKey[lineKey{class, xxh3.Hash(key)}]; l != nil {
			place, _ := slices.BinarySearchFunc(l.waiting, t.age+1, func(other *Transaction, age int64) int { return cmp.Compare(other.age, age) })
			l.waiting = slices.Insert(l.waiting, place, t)
			return l, false
		}
	}
	if len(t.contended) == 0 {
		return nil, false
	}
	if ls.byKey == nil {
		ls.byKey = map[lineKey]*line{}
	}
	l = &line{lines: ls, class: class, waiting: []*Transaction{t}, host: t.host, room: mostRiders, contended: map[uint64]bool{}}
	l.setKeys(t.contended)
	return l, true
}

// setKeys says which transactions join from now on. The caller holds Lines.mu.
func (l *line) setKeys(contended map[clustermap.Slot][][]byte) {
	byKey := l.lines.byKey
	for hash := range l.contended {
		if key := (lineKey{l.class, hash}); byKey[key] == l {
			delete(byKey, key)
		}
	}
	clear(l.contended)
	for _, names := range contended {
		for _, name := range names {
			key := lineKey{l.class, xxh3.Hash(name)}
			l.contended[key.hash], byKey[key] = true, cmp.Or(byKey[key], l)
		}
	}
}

// learn takes what a convoy has found out.
func (l *line) learn(contended map[clustermap.Slot][][]byte) {
	l.lines.mu.Lock()
	defer l.lines.mu.Unlock()
	l.setKeys(contended)
}

// takeRiders returns the oldest transactions, or else ends the line.
func (l *line) takeRiders() (riders []*Transaction) {
	l.lines.mu.Lock()
	defer l.lines.mu.Unlock()
	for weight := 0; len(riders) < min(len(l.waiting), l.room) && weight < heaviestConvoy; {
		next := l.waiting[len(riders)]
		riders, weight = append(riders, next), weight+next.weight()
	}
	if l.waiting = slices.Delete(l.waiting, 0, len(riders)); len(riders) == 0 {
		l.setKeys(nil)
	}
	l.room = min(l.room+1, mostRiders)
	return riders
}

// withdraw reports whether the transaction was still waiting.
func (l *line) withdraw(t *Transaction) bool {
	l.lines.mu.Lock()
	defer l.lines.mu.Unlock()
	i := slices.Index(l.waiting, t)
	if i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
	}
	return i >= 0
}
