package zset

import (
	"errors"
	"slices"
)

// Why a View cannot be read.
var (
	ErrViewOverflow = errors.New("the sorted set changed too much while it was being read")
	ErrViewEvicted  = errors.New("the sorted set's memory was needed while it was being read")
	ErrViewClosed   = errors.New("the view is closed")
)

// A reader that has stopped looks busy until its socket is full. So views that are all being
// read get extra room, lest a crowd of such readers cost a real one its connection.
const (
	stalledChanges = 1024 // changes to the set since a view was last read
	busyAllowance  = 4    // times maxBytes
)

// nameBytesPerStep makes a long name count as several steps of a Read.
const nameBytesPerStep = 512

// View reads a range of a set as it was at one instant, in short steps, while the set changes.
// It copies nothing up front. It reads the live set, corrected by the changes that fell in the
// part not yet read, so its memory follows the members changed and not the size of the range.
type View struct {
	set      *SortedSet
	length   int
	left     int
	reverse  bool
	maxBytes int
	idle     int // changes since the last Read
	err      error

	low, high key        // the keys in [low, high) are unread
	departed  *SortedSet // unread entries of the instant that the set has since lost
	arrived   *SortedSet // members whose live entry is unread, but came after the instant
}

// View captures the ranks [from, to), clipped to the set, to be read downwards if reverse is
// set. Once the set's views together need more than maxBytes, the one stalled longest fails.
// If none is stalled, the largest fails at busyAllowance times that.
// Read it to the end, or Close it.
func (s *SortedSet) View(from, to int, reverse bool, maxBytes int) *View {
	from, to = max(from, 0), min(to, s.Len())
	v := &View{set: s, length: max(to-from, 0), reverse: reverse, maxBytes: maxBytes}
	if v.left = v.length; v.left > 0 {
		v.low.setTo(s.At(from))
		v.high.setAfter(s.At(to - 1))
		v.departed, v.arrived = s.limits.NewSortedSet(), s.limits.NewSortedSet()
		s.views = append(s.views, v)
	}
	return v
}

func (k *key) setTo(name []byte, score float64) { k.score, k.name = score, append(k.name[:0], name...) }

// setAfter makes k the least key that follows an entry.
func (k *key) setAfter(name []byte, score float64) {
	k.setTo(name, score)
	k.name = append(k.name, 0)
}

// Len is the number of entries that the view gives in all.
func (v *View) Len() int { return v.length }

// Failed reports whether the view has ended before it was read.
func (v *View) Failed() bool { return v.err != nil }

// Close stops the set from keeping the view up to date. It may be called more than once.
func (v *View) Close() { v.end(ErrViewClosed) }

func (v *View) end(reason error) {
	if v.set != nil {
		v.set.views = slices.DeleteFunc(v.set.views, func(open *View) bool { return open == v })
	}
	v.set, v.departed, v.arrived = nil, nil, nil
	if v.left > 0 && v.err == nil {
		v.err = reason
	}
}

func (v *View) unread(k key) bool { return !k.before(v.low) && k.before(v.high) }

// tellViews comes before a change, while member is sure to be intact.
func (s *SortedSet) tellViews(member []byte, old float64, existed bool, score float64, remains bool) {
	var greediest, idlest *View
	total, most := 0, 0
	for _, v := range s.views {
		if existed && v.unread(key{old, member}) {
			v.noteDeparture(member, old)
		}
		if remains && v.unread(key{score, member}) {
			v.arrived.Set(member, score)
		}
		size := v.bytes()
		total += size
		if size > most {
			greediest, most = v, size
		}
		v.idle++
		if size > 0 && (idlest == nil || v.idle > idlest.idle) {
			idlest = v
		}
	}
	switch {
	case idlest != nil && idlest.idle >= stalledChanges && total > idlest.maxBytes:
		idlest.end(ErrViewOverflow)
	case greediest != nil && total/busyAllowance > greediest.maxBytes:
		greediest.end(ErrViewOverflow)
	}
}

// noteDeparture keeps an unread entry that the set is about to lose, unless it came after the instant.
func (v *View) noteDeparture(member []byte, score float64) {
	if _, late := v.arrived.Remove(member); !late {
		v.departed.Set(member, score)
	}
}

// Viewed reports whether any view of the set is open.
func (s *SortedSet) Viewed() bool { return len(s.views) > 0 }

// EndViews fails the open views, so that they no longer keep the set in memory.
func (s *SortedSet) EndViews() {
	for s.Viewed() {
		s.views[0].end(ErrViewEvicted)
	}
}

func (v *View) bytes() int { return v.departed.Bytes() + v.arrived.Bytes() }

// Read visits the next entries, and does at most steps entries' worth of work, so it may visit
// none and still not be done. The set must not change during the call.
func (v *View) Read(steps int, visit func(member []byte, score float64)) (done bool, err error) {
	if v.err != nil || v.left == 0 {
		return v.err == nil, v.err
	}
	v.idle = 0
	reader := viewReader{View: v, steps: steps, visit: visit}
	reader.read()
	if v.left == 0 {
		v.Close()
	}
	return v.left == 0, nil
}

// viewReader merges the live entries with the departed ones, for one call of Read.
type viewReader struct {
	*View
	steps int
	visit func([]byte, float64)
}

func (r *viewReader) read() {
	live := r.set.Ascend(r.set.ordered().countBefore(r.low))
	if r.reverse {
		live = r.set.Descend(r.set.ordered().countBefore(r.high) - 1)
	}
	for member, score := range live {
		next := key{score, member}
		if !r.unread(next) {
			break
		}
		if r.readDeparted(&next); r.steps <= 0 {
			return
		}
		_, late := r.arrived.Remove(member)
		r.pass(next, !late)
	}
	r.readDeparted(nil)
}

// readDeparted reads the departed entries up to and including a key, or all if it is nil.
func (r *viewReader) readDeparted(limit *key) {
	for r.steps > 0 && r.departed.Len() > 0 {
		rank := 0
		if r.reverse {
			rank = r.departed.Len() - 1
		}
		member, score := r.departed.At(rank)
		next := key{score, member}
		if limit != nil && (r.reverse && next.before(*limit) || !r.reverse && limit.before(next)) {
			return
		}
		r.pass(next, true)
		r.departed.Remove(member)
	}
}

// pass moves the edge of the unread part past an entry.
func (r *viewReader) pass(k key, belongs bool) {
	r.steps -= 1 + len(k.name)/nameBytesPerStep
	if r.reverse {
		r.high.setTo(k.name, k.score)
	} else {
		r.low.setAfter(k.name, k.score)
	}
	if belongs {
		r.left--
		r.visit(k.name, k.score)
	}
}
