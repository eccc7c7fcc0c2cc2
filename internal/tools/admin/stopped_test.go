package admin

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/sys/host"
)

func TestRecoveryGivesUpOnlyNodesThatAreNamedAsStopped(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	cluster := f.init(4, 1)
	survivor := f.loseTwo()
	lost := slices.DeleteFunc(cluster.Locate(cluster.Partitions[0]).InSync, func(name string) bool { return name == survivor })
	for _, step := range []struct {
		stopped    []string
		want       string
		generation uint32
	}{
		{nil, fmt.Sprintf("--stopped %q", strings.Join(lost, ",")), 0},
		{lost[:1], fmt.Sprintf("--stopped %q", lost[1]), 0},
		{[]string{lost[0], lost[1], "n9"}, `no node named "n9"`, 0},
		{[]string{lost[0], " " + lost[1]}, "<nil>", 1},
	} {
		err := f.client.Recover(f.ctx, RecoverOptions{Confirmed: true, Stopped: step.stopped}, f.log)
		if !strings.Contains(fmt.Sprint(err), step.want) || f.generation() != step.generation {
			t.Fatalf("with %q stopped: generation %d and %v; want %s", step.stopped, f.generation(), err, step.want)
		}
	}
}

func TestProofThatAProcessHasEnded(t *testing.T) {
	self := must(host.Identity{Boot: "here"}.Self(os.DevNull))(t)
	if self.PIDSpace == 0 {
		t.Skip("processes can't be seen without /proc")
	}
	for name, test := range map[string]struct {
		change            func(*clustermap.Process)
		running, unproven int
	}{
		"it runs here":                  {func(*clustermap.Process) {}, 2, 0},
		"it ran here":                   {func(p *clustermap.Process) { p.Started-- }, 0, 0},
		"another machine":               {func(p *clustermap.Process) { p.Boot = "there" }, 0, 2},
		"another container":             {func(p *clustermap.Process) { p.PIDSpace++ }, 0, 2},
		"its successor saw it end":      {func(p *clustermap.Process) { p.Boot, p.Ended = "there", true }, 0, 0},
		"only its replacement ran here": {func(p *clustermap.Process) { p.Started--; p.Incarnation += 10 }, 0, 2},
	} {
		c := outage(1, 2)
		for _, node := range c.Nodes[:2] {
			node.Processes = []clustermap.Process{{Incarnation: node.Incarnation, Boot: self.Boot, PIDSpace: self.PIDSpace, PID: self.PID, Started: self.Started}}
			test.change(&node.Processes[0])
		}
		running, unproven := c.mayServeOn(c.assess(c.Partitions[0]), RecoverOptions{Self: self})
		if len(running) != test.running || len(unproven) != test.unproven {
			t.Errorf("%s: %v run, and %v may", name, running, unproven)
		}
	}
}
