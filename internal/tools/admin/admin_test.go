package admin

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/control"
)

func TestInitMoveAndFailover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 5)
	created := f.init(5, 64)
	// The version may rise meanwhile, when the controllers first set the cluster's time.
	if changed := f.init(5, 64).Since(created.Version); len(changed.Nodes)+len(changed.Partitions) > 0 || changed.IDRetention != created.IDRetention {
		t.Errorf("a second init changed the map: %+v", changed)
	}
	if _, err := f.client.Init(f.ctx, InitOptions{Nodes: 5, Partitions: 32, Copies: 3, IDRetention: time.Minute}, f.log); err == nil {
		t.Error("init with another number of partitions succeeded")
	}
	for _, to := range []string{"n4", "n5", "n1"} {
		if at := must(f.client.Move(f.ctx, 0, to, f.log))(t); at.Primary != to || len(at.Backups) != 2 {
			t.Fatalf("after a move to %s: %v", to, at)
		}
	}
	if _, err := f.client.Move(f.ctx, 0, "n9", f.log); err == nil {
		t.Error("moved to a node that doesn't exist")
	}

	f.awaitHealthy()
	seats := must(f.client.Status(f.ctx))(t).Controllers
	f.stops[seats[slices.IndexFunc(seats, func(s controller.SeatStatus) bool { return s.Role == controller.Leader })].Address]()
	f.stops["n1"]()
	status := f.await("failover", func(s *Status) bool { return s.Serving == 64 && s.Nodes[0].Primaries == 0 })
	if status.Healthy || len(status.Degraded) != 1 || !slices.Equal(status.Degraded[0].WaitsFor, []string{"n1"}) {
		t.Errorf("with n1 dead: %s, %v", status.Verdict(), status.Degraded)
	}
	f.startNode("n1")
	f.await("n1", func(s *Status) bool { return s.InSync == 64 && len(s.Problems) == 1 }) // the controller is still dead
}

func TestRestartWithAMachineMissing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	f.init(3, 16)
	for _, name := range slices.Sorted(maps.Keys(f.stops)) { // the controllers sort first
		f.stops[name]()
	}
	f.startController(f.addresses[0])
	f.startController(f.addresses[1])
	f.startNode("n1")
	f.startNode("n2")

	if status := must(f.client.Status(f.ctx))(t); status.Healthy || !strings.Contains(status.Trouble, "wait for "+f.addresses[2]) {
		t.Fatalf("status says %q", status.Verdict())
	}
	var said strings.Builder
	if err := f.client.Recover(f.ctx, f.options(true), func(line string) { said.WriteString(line + "\n") }); err != nil {
		t.Fatal(err)
	}
	cluster := must(f.client.Fetch(f.ctx))(t)
	if !strings.Contains(said.String(), "lose no acknowledged write") || cluster.Status().Serving != 16 || cluster.Partitions[0].Epoch.Generation() != 1 {
		t.Errorf("%s after recovery said:\n%s", cluster.Status().Verdict(), &said)
	}
}

func TestRecoveryNeedsConfirmationAndFindsASecondCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	cluster := f.init(4, 1)
	at := cluster.Locate(cluster.Partitions[0])
	f.blind.Store(true) // so that neither outlives the other long enough to act
	f.stops[at.Primary]()
	f.stops[at.Backups[0]]()
	f.blind.Store(false)
	status := f.await("the loss", func(s *Status) bool { return len(s.Unavailable) == 1 && len(s.Unavailable[0].WaitsFor) == 2 })
	var text strings.Builder
	if err := status.WriteText(&text, false); err != nil || !strings.Contains(text.String(), "waiting for "+at.Primary+", "+at.Backups[0]) {
		t.Errorf("status says, with error %v:\n%s", err, &text)
	}
	if err := f.client.Recover(f.ctx, f.options(false), f.log); !errors.Is(err, ErrUnconfirmed) {
		t.Fatalf("without confirmation: %v", err)
	}
	if p := must(f.client.Fetch(f.ctx))(t).Partitions[0]; p.Epoch != at.Epoch {
		t.Fatalf("an unconfirmed recovery raised the epoch to %d", p.Epoch)
	}
	if err := f.client.Recover(f.ctx, f.options(true), f.log); err != nil {
		t.Fatal(err)
	}
	if cluster = must(f.client.Fetch(f.ctx))(t); cluster.Locate(cluster.Partitions[0]).Primary != at.Backups[1] {
		t.Errorf("after recovery: %v", cluster.Locate(cluster.Partitions[0]))
	}
}

func TestForeignNodeIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	_, _, err := controller.Register(f.ctx, controller.SessionConfig{
		Controllers: f.addresses, Logger: quiet, Registration: control.Registration{Cluster: 2, Boot: 1, Name: "n1"},
	})
	if refusal := (*controller.Refusal)(nil); !errors.As(err, &refusal) {
		t.Errorf("got %v", err)
	}
}
