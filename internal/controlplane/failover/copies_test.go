package failover

import (
	"errors"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

func TestFiveCopiesNeedTheLevelAndFiveMachines(t *testing.T) {
	s := newScript(t)
	s.state.Map.Level = clustermap.Level3 // as while an old log is replayed
	refusal := func(order Order) error { return s.apply(&Command{Order: &order}).OrderErr }
	if err := refusal(Order{Copies: 5}); !errors.Is(err, errCopiesNeedLevel) {
		t.Errorf("below level 4: %v", err)
	}
	s.apply(&Command{Level: clustermap.Level4})
	if refusal(Order{Copies: 5}) == nil || refusal(Order{Copies: 4}) == nil || refusal(Order{Copies: 1}) == nil {
		t.Error("four machines took a number other than three")
	}
	s.restart(spare + 1)
	if err := refusal(Order{Copies: 5}); err != nil || s.state.Map.Copies() != 5 {
		t.Fatalf("with five machines: %v", err)
	}
	if refusal(Order{Memberships: []Membership{{Node: spare, Draining: true}}}) == nil {
		t.Error("an empty node that the new copies need was drained")
	}
}

func TestR17OnlyTheClustersQuorumIsRecorded(t *testing.T) {
	s := newScript(t)
	ask := func(extra uint8, set ...clustermap.NodeID) int {
		s.report(a, control.Report{SetChanges: []control.SetChange{{Basis: s.partition().Changed, InSync: s.members(set...), ExtraQuorum: extra}}})
		return s.partition().Quorum()
	}
	if ask(1, a, b, c) != 1 {
		t.Error("it rose unasked")
	}
	s.restart(spare + 1)
	s.apply(&Command{Level: clustermap.Level4, Order: &Order{Copies: 5}})
	if ask(1, a, b) != 1 || ask(1, a, b, c) != 2 {
		t.Error("it should rise only with a set that has that many backups")
	}
	if ask(0, a, b) != 2 {
		t.Error("it fell unasked")
	}
}

func TestNewCopiesAreMadeAFewAtATime(t *testing.T) {
	f := newFleet(t, 5, 4096)
	f.apply(&Command{Level: clustermap.Level4, Order: &Order{Copies: 5}})
	f.wait(10 * time.Second)
	started := 0
	for _, p := range f.state.Map.Partitions {
		started += demerit(len(p.Replicas) == 5)
	}
	if started == 0 || started > 5*movesPerNode {
		t.Errorf("%d partitions are being copied", started)
	}
}
