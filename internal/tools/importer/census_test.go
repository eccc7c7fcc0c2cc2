package importer

import (
	"strconv"
	"testing"
	"time"
)

func TestCensusTellsShortNamesApart(t *testing.T) {
	const keys = 1000
	for changed, want := range map[int]activity{-1: still, 6: written, 7: written} {
		c, tomorrow := newCensus(), time.Now().Add(24*time.Hour).UnixMilli()
		for i := range keys {
			c.note(strconv.Itoa(i), int64(i/8+1), []int64{never, tomorrow}[i%2])
		}
		for i := range keys {
			version := int64(i/8 + 1)
			if i == changed {
				version++
			}
			c.recount(strconv.Itoa(i), version)
		}
		if got := c.activity(&deadlines{now: time.Now}); got != want {
			t.Errorf("after a write to key %d the activity is %v, want %v", changed, got, want)
		}
	}
}
