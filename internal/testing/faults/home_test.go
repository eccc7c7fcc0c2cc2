package faults

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/faults/inject"
	"lanternfall.example/tallow/internal/testing/testcluster"
	"lanternfall.example/tallow/internal/tools/admin"
)

// A crowded machine may never be calm for the 30 s that precede a return, so this does without them.
// Package failover tests that wait, on a clock of its own.
func TestPrimariesLeaveALostHomeAndReturn(t *testing.T) {
	t.Parallel()
	r := startScenario(t, testcluster.Options{}, 1, func(r *rig) { r.zones = []string{"east", "north", "west"} })
	r.driftAtOnce()
	for zones, want := range map[string]string{"south": `no node is in zone "south"`, "east,": `no node is in zone ""`, "": "either zones or --none"} {
		if output, err := r.Run("home", zones); err == nil || !strings.Contains(string(output)+err.Error(), want) {
			t.Fatalf("home %q: %s, %v; want %s", zones, output, err, want)
		}
	}
	if output, err := r.Run("home", "west"); err != nil || !strings.Contains(string(output), "home: west; ") {
		t.Fatalf("%s, %v", output, err)
	}
	r.awaitAway(0)

	r.Nodes[2].Kill()
	r.awaitAway(8)
	r.awaitWrites()

	r.mend()
	r.driftAtOnce()
	r.awaitAway(0)
	r.awaitWrites()
	if output, err := r.Run("home", "--none"); err != nil || !strings.Contains(string(output), "home: none") {
		t.Fatalf("%s, %v", output, err)
	}
	if err := r.verdict(); err != nil {
		t.Fatal(err)
	}
}

func (r *rig) driftAtOnce() {
	for _, seat := range r.Controllers {
		r.inject(seat, inject.Faults{DriftsAtOnce: true})
	}
}

// awaitAway waits until the status and a node's metric count so many primaries outside the third node's zone.
// A busy machine can make that node limp, and primaries then rightly stay away for minutes.
func (r *rig) awaitAway(primaries int) {
	r.t.Helper()
	limps := func(notice string) bool { return primaries == 0 && strings.HasPrefix(notice, "node n3 limps") }
	r.awaitStatus(fmt.Sprint(primaries, " primaries from home"), func(s *admin.Status) bool {
		if s.Serving != 8 || s.PrimariesAway != 8-s.Nodes[2].Primaries || s.PrimariesAway != primaries && !slices.ContainsFunc(s.Notices, limps) {
			return false
		}
		info, _ := ask(r.Nodes[0], time.Second, "INFO", "everything")
		return strings.Contains(info.Text(), fmt.Sprint("cluster_primaries_away:", s.PrimariesAway))
	})
}
