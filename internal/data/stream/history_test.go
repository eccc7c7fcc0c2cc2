package stream

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestHistoryTellsWhereAStreamEnded(t *testing.T) {
	const now = 1000
	var h History
	for range historyLength - 2 { // so that the notes wrap around
		h.Note([]byte("other"), ID{}, ID{1, 1}, 1)
	}
	h.Note([]byte("chosen"), ID{}, ID{1, 1}, 100)
	h.Note([]byte("chosen"), ID{1, 1}, ID{1, 2}, 200)
	h.Note([]byte("chosen"), ID{1, 2}, ID{1, 3}, 300)
	h.Note([]byte("scheduled"), ID{}, ID{900, 0}, 100)
	h.Note([]byte("skewed"), ID{}, ID{1, 1}, now+5)
	for _, c := range []struct {
		key        string
		at         int64
		last, want ID
	}{
		{"generated", 500, ID{400, 2}, ID{400, 2}},
		{"generated", 500, ID{500, 2}, ID{500, 2}},
		{"generated", 500, ID{501, 0}, ID{500, math.MaxUint64}},
		{"generated", 500, ID{now + 1, 0}, ID{now + 1, 0}},
		{"chosen", 99, ID{1, 3}, ID{}},
		{"chosen", 100, ID{1, 3}, ID{1, 1}},
		{"chosen", 250, ID{1, 3}, ID{1, 2}},
		{"chosen", 250, ID{800, 0}, ID{1, 2}},
		{"chosen", 300, ID{1, 3}, ID{1, 3}},
		{"chosen", 300, ID{}, ID{}},
		{"scheduled", 500, ID{900, 0}, ID{900, 0}},
		{"skewed", 500, ID{1, 1}, ID{1, 1}},
	} {
		if got, isKnown := h.EndAt([]byte(c.key), c.last, c.at, now, 0); got != c.want || !isKnown {
			t.Errorf("%s, which ends at %v, ended at %v at time %d, want %v", c.key, c.last, got, c.at, c.want)
		}
	}
}

func TestHistoryIsExactForAnyMixOfIDs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var h History
		var ids []ID
		var times []int64
		var last ID
		now := int64(100)
		for range 8 {
			now += random.Int64N(4)
			id := Later(ID{Time: uint64(now)}, last.Next()) // as for XADD *
			if random.IntN(3) == 0 {
				id = Later(ID{Time: uint64(now + random.Int64N(20) - 10)}, last.Next())
			}
			h.Note([]byte("s"), last, id, now)
			last, ids, times = id, append(ids, id), append(times, now)
		}
		at := 99 + random.Int64N(now-98)
		end, _ := h.EndAt([]byte("s"), last, at, now, 0)
		for i, id := range ids {
			if end.Before(id) != (times[i] > at) {
				t.Fatalf("the entries %v were added at %v, and at %d their end is given as %v", ids, times, at, end)
			}
		}
	}
}

func TestHistoryKnowsNoEndFromBeforeItsNotes(t *testing.T) {
	const now = 1000
	var h History
	isKnown := func(at, notedSince int64) bool {
		_, isKnown := h.EndAt([]byte("s"), ID{5, 1}, at, now, notedSince)
		return isKnown
	}
	if isKnown(499, 500) || !isKnown(500, 500) || !isKnown(499, now+1) {
		t.Error("an end must be known just from the time of the partition's snapshot, unless that clock was ahead")
	}
	h.Note([]byte("s"), ID{1, 1}, ID{5, 1}, 600)
	for range historyLength {
		h.Note([]byte("other"), ID{}, ID{1, 1}, 700)
	}
	if isKnown(599, 0) || !isKnown(600, 0) {
		t.Error("an end must be known just from the time of the note that was dropped")
	}
}
