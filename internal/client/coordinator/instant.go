package coordinator

import (
	"bytes"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A block acts at one instant, though its slots vote at different times (T14). The latest of the first votes sets the block's
// time, which all its commands read, and a share that would do otherwise then votes again.
//
// A key that is taken later, by another round or by the pivot, may have expired meanwhile. That does no harm unless something else
// in the block expires by then. If so, the next attempt locks all those keys in its first round, where nothing can come between.
// A pivot that can't be locked must be lucky instead. Open shares have no such trouble, since they run as of the decision (G6).

const (
	// mostMistimed bounds the attempts that find no instant. It takes more than two only if the pivot can't be locked, or a script's keys change.
	mostMistimed = 8
	// longestLag is how long an attempt keeps its locks for a partition whose time is behind the block's.
	longestLag = 250 * time.Millisecond

	errMistimed command.Error = "TRYAGAIN keys or fields kept expiring while this block across slots ran, so nothing was changed; " +
		"give them longer lives, or one {hash tag}"
)

// timing is what a transaction has learned from attempts that found no instant.
type timing struct {
	mistimed int
	// lockedFirst has their keys by slot. It is nil until one is needed.
	lockedFirst map[clustermap.Slot][][]byte
}

// An instant is an attempt's search for one.
type instant struct {
	// time is zero until a vote has told one.
	time int64
	// span is that of all the votes that the attempt has acted on.
	span twophase.Span
}

// revote has those shares vote again whose votes do not suit the block's time, and reports whether there are any. If not, it accepts the votes.
func (a *attempt) revote() (needed bool) {
	span := a.spanOfShares()
	if a.time == 0 {
		a.time = span.From
	}
	var lag time.Duration
	for _, s := range a.shares {
		if s.span.Suits(a.time) && !s.needsTime {
			continue
		}
		if s.isStale, needed = true, true; s.knowsTime { // no key expires before its own partition's time says so
			lag = max(lag, time.Duration(a.time-s.span.From)*time.Millisecond)
		}
	}
	switch {
	case !needed:
		a.span = span
		a.noteFailedVotes()
	case lag > longestLag:
		a.abortAlone()
		a.retryInTime()
	case lag > 0:
		a.votesDue++
		a.host.After(lag, func() {
			a.votesDue--
			a.advance()
		})
	}
	return needed
}

func (a *attempt) spanOfShares() twophase.Span {
	span := a.span
	for _, s := range a.shares {
		span = span.Meet(s.span)
	}
	return span
}

// peeksAgree reports whether the replies of an attempt without locks all hold at one instant.
func (a *attempt) peeksAgree() bool {
	if broken.Rule("T14 peeks need no instant in common") {
		return true
	}
	latest := a.spanOfShares().From
	return !slices.ContainsFunc(a.shares, func(s *share) bool { return !s.span.Suits(latest) })
}

// isMistimed reports whether the votes have no instant in common. If a reply tells the time, it must be that very one.
func (a *attempt) isMistimed() bool {
	if broken.Rule("T14 votes need no instant in common") {
		return false
	}
	return a.span.IsEmpty() || a.span.ShowsClock && a.span.From > a.time && !a.chasesKeys()
}

// chasesKeys reports whether each attempt needs keys that the last did not, as when a script names one after the time.
// Such a key is as the attempt finds it, a moment after the time that the script has read.
func (t *timing) chasesKeys() bool { return t.mistimed >= mostMistimed/2 }

// timeDecision has a pivot that runs with its decision look for the instant too.
func (a *attempt) timeDecision(step *twophase.Step) {
	if a.time == 0 {
		return
	}
	step.Span, step.MayLag = a.span, a.mayLag()
	if a.span.Clock != 0 || step.MayLag {
		step.Time = a.time
	}
}

func (t *Transaction) mayLag() bool { return t.sparesPivot && t.mistimed > 0 }

// retryInTime follows an attempt that has found no instant, and changed nothing.
func (a *attempt) retryInTime() {
	if a.mistimed++; a.mistimed == mostMistimed {
		a.answer(Result{Err: errMistimed})
		return
	}
	a.retry(a.pauseUnless(a.lockKeysFirst()))
}

// lockKeysFirst has later attempts begin by locking all the keys of this one, and reports whether any is new to them.
func (a *attempt) lockKeysFirst() (hasLearned bool) {
	if a.lockedFirst == nil {
		a.lockedFirst = map[clustermap.Slot][][]byte{}
	}
	for _, s := range a.shares {
		known := a.lockedFirst[s.slot]
		a.lockedFirst[s.slot] = union(known, s.keys())
		hasLearned = hasLearned || len(a.lockedFirst[s.slot]) > len(known)
	}
	return hasLearned
}

func (t *Transaction) locksPivotFirst() bool { return t.lockedFirst != nil && !t.sparesPivot }

func union(some, others [][]byte) [][]byte {
	keys := slices.Concat(some, others)
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}
