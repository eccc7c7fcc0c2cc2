package wal

import (
	"testing"
	"time"
)

func TestZeroesWaitForCommitsOnlyWhileThereIsTime(t *testing.T) {
	busy := time.Now().Add(time.Hour)
	for name, c := range map[string]struct {
		lastEnded    time.Time
		used, spares int
		want         bool
	}{
		"idle":                       {time.Time{}, 10, 1, false},
		"with a spare":               {busy, 90, 1, true},
		"early in the last file":     {busy, 10, 0, true},
		"further into the last file": {busy, 25, 0, false},
	} {
		l := &Log{lastEnded: c.lastEnded, segments: []*segment{{number: 7, size: c.used, room: 100}}}
		if got := (&janitor{log: l, next: 8 + segmentNumber(c.spares)}).mayFillGently(); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
