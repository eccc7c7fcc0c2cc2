package copies

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/data/changes"
)

// This file lets a connection's updates leave without waiting for its reads, and its reads without waiting for its updates (F9).

const (
	// A stream that has failed rests for firstRest. That doubles up to longestStreamRest, while it fails again within a rest.
	firstRest, longestStreamRest = 100 * time.Millisecond, 6400 * time.Millisecond
)

// A Place is what a Follower knows of one connection. The zero Place is new.
type Place struct {
	// writes counts the connection's, and the latest has left behind so many pulls.
	writes, wroteBehind uint64
	// awaits is the number of the mark that covers its latest read, or will.
	awaits uint64
	// The reads that arrived before wantedFrom have been given up.
	wantedFrom time.Duration
}

// GiveUp has Expire hand back all the reads that have arrived so far.
func (p *Place) GiveUp(now time.Duration) { p.wantedFrom = now }

// A stream is the one that carries a Follower's marks and its connections' writes to the primary, in order.
// If any of those fails, other than for a write's own reasons, all behind it are refused or end in doubt.
type stream struct {
	marks                         uint64
	marksUnderWay, writesUnderWay int
	// Pulls are marks until markedUntil, so that one need not be given up for each write.
	markedUntil time.Duration
	// isBroken says that something in it has failed. A new one may begin at opensAt, after a rest.
	isBroken      bool
	opensAt, rest time.Duration
}

func (s *stream) isDrained() bool { return s.marksUnderWay == 0 && s.writesUnderWay == 0 }

func (s *stream) wantsMark(now time.Duration) bool {
	return !s.isBroken && (s.writesUnderWay > 0 || now < s.markedUntil)
}

func (s *stream) breakStream(now time.Duration) {
	if s.isBroken {
		return
	}
	if now >= s.opensAt+s.rest {
		s.rest = 0
	}
	s.isBroken, s.rest = true, min(max(2*s.rest, firstRest), longestStreamRest)
	s.opensAt = now + s.rest
}

// TakesWrites reports whether Write may be called. The Board must be exact too, and stay so: it must have taken all batches that could change that.
func (f *Follower[R]) TakesWrites(now time.Duration) bool {
	return f.IsSound() && f.kind <= changes.Partial && (!f.isBroken || f.isDrained() && now >= f.opensAt)
}

// HasPromised reports whether a write may have passed a read that it holds, which only an exact Board can then answer.
func (f *Follower[R]) HasPromised() bool {
	return f.writesUnderWay > 0 || len(f.flights) > 0 && f.flights[0].isMark
}

// Write says that a connection's write is about to go in the stream, and Wrote must follow. If isFirst, that may be a new one.
// A mark, if there is one, must go before the write.
func (f *Follower[R]) Write(place *Place, now time.Duration) (isFirst bool, mark changes.Cursor, hasMark bool) {
	isFirst = f.isDrained()
	f.isBroken, f.writesUnderWay, f.markedUntil = false, f.writesUnderWay+1, now+IdleSpacing
	if place.awaits > f.marks && (len(f.uncovered) > 0 || f.hasPlainPulls()) && !broken.Rule("F9 a write passes a read without a mark") {
		mark, hasMark = f.Pull(now)
	}
	place.writes, place.wroteBehind = place.writes+1, f.pulls
	return isFirst, mark, hasMark
}

// Wrote says that a write has ended, and whether it has broken the stream.
func (f *Follower[R]) Wrote(hasFailed bool, now time.Duration) {
	if f.writesUnderWay--; hasFailed {
		f.breakStream(now)
	}
}

// stopAtMarks appends a batch for each mark that some changes reach, and leaves the pull with the rest of them.
func (f *Follower[R]) stopAtMarks(pull *changes.Pull, work []Batch[R]) []Batch[R] {
	for len(f.flights) > 0 && f.flights[0].at != nil && f.flights[0].at.Version <= pull.Version {
		mark, rest := f.flights[0], *pull
		f.flights = slices.Delete(f.flights, 0, 1)
		if broken.Rule("F9 a mark's reads see later changes") {
			*mark.at = pull.State
		}
		if !rest.SkipTo(mark.at.Version) {
			work = append(work, batchOf(nil, mark.reads))
			continue
		}
		work = append(work, batchOf(&changes.Pull{State: *mark.at, List: pull.List[:len(pull.List)-len(rest.List)]}, mark.reads))
		*pull = rest
	}
	return work
}
