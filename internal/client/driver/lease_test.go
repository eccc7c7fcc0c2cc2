package driver

import (
	"errors"
	"strconv"
	"testing"
	"time"

	turns "lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/testing/testcluster"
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

func TestWriteThatSharesTheTimeOfAPlainOneGetsLeasesToo(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: time.Hour})
	plain := send(t, c.Stream().LateIn(time.Hour), "INCR", "n")
	f.nodes[0].expect("INCR n").reply(":1")
	plain.wantReply(t, ":1")
	testcluster.Eventually(t, func() error {
		c.mu.Lock()
		defer c.unlock()
		if c.pulse.isRunning {
			return errors.New("an idle client has a pulse")
		}
		return nil
	})
	for len(f.probes) > 0 {
		<-f.probes
	}
	send(t, c.Caller, "INCR", "other")
	if told := receive(t, f.probes); told.args[1] != "LEASE" {
		t.Errorf("the client sent %q", told)
	}
}
