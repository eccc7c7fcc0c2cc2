package driver

import (
	"strconv"
	"testing"
	"time"

	turns "lanternfall.example/tallow/internal/proto/call"
)

func TestLinkWithAnOldPlainWriteGetsShortLeases(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	send(t, c.Stream().LateIn(-time.Second), "INCR", "n")
	f.nodes[0].expect("INCR n")
	for leases := 0; leases < 3; {
		told := receive(t, f.probes)
		if told.args[1] == "LEASE" {
			leases++
		}
		until, err := strconv.ParseInt(told.args[len(told.args)-1], 10, 64)
		if left := time.Until(time.UnixMilli(until)); err != nil || left > turns.LeaseTime+startSlack {
			t.Fatalf("%q lets the write start for another %v", told, left)
		}
	}
}
