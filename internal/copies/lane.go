package copies

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"lanternfall.example/tallow/internal/base/broken"
)

// A Lane keeps the order of one connection's commands at one copy, when that hands some of them back (F4). The primary may show such a read
// a newer state than the reads behind it would get, and such a write must not be passed. So the later commands are handed back too,
// and all are relayed in order once the copy has none left. C stands for a command. Any goroutine may use a Lane, and the zero Lane is ready.
type Lane[C any] struct {
	// Place belongs to the copy's Follower.
	Place Place
	// divertedAt is the first command that has been handed back, or zero.
	divertedAt atomic.Uint64

	mutex sync.Mutex
	count uint64
	// open counts the commands without a reply, and held those of them that the copy has, by Kind.
	open int
	held [Write + 1]int
	// lastRun is the latest write that has taken effect, or may have.
	lastRun uint64
	back    []returned[C]
	// hasFailed says that a command has ended with a refusal or in doubt.
	hasFailed bool
}

// A Kind is that of a command in a Lane.
type Kind uint8

const (
	// SureRead is so short that an exact copy never hands it back.
	SureRead Kind = iota
	UnsureRead
	Write
)

// A Seat is a command's place in its Lane.
type Seat struct {
	number uint64
	Kind   Kind
}

// A Fate is what becomes of a command that has been handed back.
type Fate uint8

const (
	// Relay: it goes to the primary.
	Relay Fate = iota
	// Refused and InDoubt: it is a write that has ended so, and keeps its error.
	Refused
	InDoubt
	// Passed: it is a read that nobody can answer any more, since a write behind it may have run.
	Passed
	// OutOfTurn: it is refused for the sake of one of those.
	OutOfTurn
)

type returned[C any] struct {
	command C
	seat    Seat
	fate    Fate
}

// Takes reports whether a command would go to the copy.
func (l *Lane[C]) Takes(kind Kind) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.takes(kind)
}

func (l *Lane[C]) takes(kind Kind) bool {
	return l.divertedAt.Load() == 0 && (kind != Write || l.held[UnsureRead] == 0)
}

func (l *Lane[C]) isClear() bool { return l.held == [len(l.held)]int{} }

// IsEmpty reports whether all its commands have their replies.
func (l *Lane[C]) IsEmpty() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.open == 0
}

// HoldsAny reports whether the copy has any of its commands, or is about to pass them on.
func (l *Lane[C]) HoldsAny() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.isClear() || len(l.back) > 0
}

// Enter seats the connection's next command, for which Finish or HandBack must follow. If it is not taken, that is HandBack, at once.
func (l *Lane[C]) Enter(kind Kind) (_ Seat, isTaken bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isTaken = l.takes(kind)
	l.count, l.open, l.held[kind] = l.count+1, l.open+1, l.held[kind]+1
	return Seat{l.count, kind}, isTaken
}

// IsDiverted reports whether a command must be handed back for the sake of an earlier one.
func (l *Lane[C]) IsDiverted(seat Seat) bool {
	first := l.divertedAt.Load()
	return first != 0 && first < seat.number && !broken.Rule("F4 commands stay behind one that is handed back")
}

// Finish says that a command has its reply through the copy. It reports whether Drain is due.
func (l *Lane[C]) Finish(seat Seat) (mustDrain bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.open--
	return l.release(seat, true)
}

// HandBack takes a command that has not, and one of the first three Fates. It reports whether Drain is due.
func (l *Lane[C]) HandBack(seat Seat, command C, fate Fate) (mustDrain bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.back = append(l.back, returned[C]{command, seat, fate})
	l.divertedAt.Store(min(cmp.Or(l.divertedAt.Load(), seat.number), seat.number))
	return l.release(seat, fate == InDoubt)
}

func (l *Lane[C]) release(seat Seat, mayHaveRun bool) (mustDrain bool) {
	if l.held[seat.Kind]--; seat.Kind == Write && mayHaveRun {
		l.lastRun = max(l.lastRun, seat.number)
	}
	return l.isClear() && len(l.back) > 0
}

// Drain visits the commands that have been handed back, in order. Only the caller of Enter may call it, and Leave must follow for each.
func (l *Lane[C]) Drain(visit func(C, Fate)) {
	l.mutex.Lock()
	var back []returned[C]
	if l.isClear() {
		back, l.back = l.back, nil
	}
	slices.SortFunc(back, func(a, b returned[C]) int { return cmp.Compare(a.seat.number, b.seat.number) })
	for i := range back {
		switch r := &back[i]; {
		case r.fate != Relay:
		case r.seat.number < l.lastRun && !broken.Rule("F9 a read is relayed behind a write that has passed it"):
			r.fate = Passed
		case l.hasFailed:
			r.fate = OutOfTurn
		}
		l.hasFailed = l.hasFailed || back[i].fate != Relay
	}
	l.mutex.Unlock()
	for _, r := range back {
		visit(r.command, r.fate)
	}
}

// Leave says that such a command has its reply.
func (l *Lane[C]) Leave() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.open--; l.open == 0 {
		l.divertedAt.Store(0)
		l.hasFailed = false
	}
}
