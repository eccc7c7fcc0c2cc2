package stream

import (
	"math"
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
		if got := h.EndAt([]byte(c.key), c.last, c.at, now); got != c.want {
			t.Errorf("%s, which ends at %v, ended at %v at time %d, want %v", c.key, c.last, got, c.at, c.want)
		}
	}
}
