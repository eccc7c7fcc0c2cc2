package libraries

import (
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// take has a program take one step, and returns the error that it reports.
func (c carrier) take(t *testing.T, step string) error {
	t.Helper()
	c.send(step)
	select {
	case got := <-c.arrived:
		if got != "done" {
			return errors.New(got)
		}
	case <-time.After(testcluster.Patience):
		t.Fatalf("no answer to %q", step)
	}
	return nil
}

func TestStockClusterClientKeepsItsWatch(t *testing.T) {
	t.Parallel()
	const wallet = "{event}wallet"
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4})
	own := dial(t, cluster)
	deposit := func() {
		if _, err := own.Do(t.Context(), "INCRBY", wallet, 100); err != nil {
			t.Fatal(err)
		}
	}
	move := func() {
		primary := cluster.Primary(wallet)
		cluster.MustRun("move", "--key", wallet, "--to", cluster.Nodes[(slices.Index(cluster.Nodes, primary)+1)%len(cluster.Nodes)].Name)
	}
	deposit()
	host, port, _ := net.SplitHostPort(cluster.Nodes[0].Addr)
	libraries := map[string]carrier{
		"redis-py": startProgram(t, []string{"python3", "-c", "import redis"}, "watch.py", host, port),
		"ioredis":  startProgram(t, hasNodeLibraries, "watch.mjs", host, port),
	}
	// A deposit comes between each read and its block, and so does the event, unless it comes before the read.
	overwriteNothing := func(event string, beforeRead, beforeBlock func()) {
		for _, library := range libraries {
			testcluster.Eventually(t, func() error { return library.take(t, "watch") })
		}
		beforeRead()
		for _, library := range libraries {
			testcluster.Eventually(t, func() error { return library.take(t, "read") })
		}
		beforeBlock()
		deposit()
		for name, library := range libraries {
			if library.take(t, "commit") == nil {
				t.Errorf("%s has committed over a deposit after %s", name, event)
			}
		}
	}
	nothing := func() {}
	overwriteNothing("a move before its read", move, nothing)
	overwriteNothing("a move before its block", nothing, move)
	cluster.MustRun("hot", wallet, "--edges", "3")
	overwriteNothing("a redirect to an edge", nothing, nothing)
	for _, library := range libraries {
		testcluster.Eventually(t, func() error {
			return errors.Join(library.take(t, "watch"), library.take(t, "read"), library.take(t, "commit"))
		})
	}
}
