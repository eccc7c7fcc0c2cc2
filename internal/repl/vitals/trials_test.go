package vitals

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// passWithTrials has each node make the trials that it wants, and lose some share of them. It returns how many were made.
func (c *testCluster) passWithTrials(span time.Duration, withheld ...float64) (made int) {
	for range span / Period {
		for i, n := range c.nodes {
			if n.sample.Tried, n.sample.Withheld = 0, 0; n.WantsTrials() {
				n.sample.Tried, n.sample.Withheld = 15*ms, time.Duration(withheld[i]*float64(15*ms))
				made++
			}
		}
		c.pass(Period)
	}
	return made
}

func TestASaturatedCoreLimpsOnlyWhereItsHostWithholdsMoreThanOthers(t *testing.T) {
	for name, test := range map[string]struct {
		busy      time.Duration
		withheld  []float64
		hasLevel7 bool
		tries     bool
		want      clustermap.Bar
	}{
		"its host is worse":   {95 * ms, []float64{0.25, 0.03, 0.05}, true, true, clustermap.StarvedOfCPU},
		"all hosts are alike": {95 * ms, []float64{0.25, 0.2, 0.2}, true, true, clustermap.NoBar},
		"it is overloaded":    {100 * ms, []float64{0.05, 0, 0}, true, true, clustermap.NoBar},
		"a backup's is worse": {95 * ms, []float64{0, 0.5, 0}, true, true, clustermap.NoBar},
		"it keeps up":         {70 * ms, []float64{0.25, 0, 0}, true, false, clustermap.NoBar},
		"before level 7":      {95 * ms, []float64{0.25, 0, 0}, false, false, clustermap.NoBar},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(3)
			for _, n := range c.nodes {
				n.HasLevel7 = test.hasLevel7
			}
			c.nodes[0].sample.Busy = test.busy
			made := c.passWithTrials(3*time.Second, test.withheld...)
			c.expectLimped(t, test.want)
			c.passWithTrials(time.Minute, test.withheld...)
			if c.expectLimped(t, test.want); made > 0 != test.tries {
				t.Errorf("%d trials were made", made)
			}
			c.nodes[0].sample.Busy = 0
			if c.passWithTrials(time.Minute, test.withheld...); c.nodes[0].Limp() != test.want {
				t.Errorf("without its load, %v", c.nodes[0].Limp())
			}
			c.passWithTrials(2*trialsLast, 0, 0, 0)
			if c.passWithTrials(time.Second, 0, 0, 0) > 0 || c.nodes[0].Limp() != clustermap.NoBar {
				t.Error("the trials or the limp outlast their cause")
			}
		})
	}
}

// Release 0.5 reads five levels, and a bare condition.
func TestAPulseKeepsItsOldFormBeforeLevelSeven(t *testing.T) {
	c := newCluster(3)
	n := c.nodes[0]
	n.sample.Busy = Period
	c.pass(time.Second)
	pulse, _ := n.Pulse(c.now, n.links[c.nodes[1]])
	pulse.Sent, pulse.Echo, pulse.Turn, pulse.Packets, pulse.Levels = 1, 2, 3, Packets{4, 5}, Levels{-1, -1, -1, -1, -1, -1}
	if got := string(pulse.AppendTo(nil)); got != "\x01\x02\x03\x00\x04\x05\x00\x00\x00\x00\x00" {
		t.Errorf("it is %q", got)
	}
}

func TestASlightLimpCountsOnlyOnceItHasLasted(t *testing.T) {
	c := newCluster(3)
	for range 10 {
		c.nodes[0].sample.SyncWait = 5300 * time.Microsecond
		c.pass(1500 * ms)
		c.nodes[0].sample = sound
		c.pass(2 * time.Second)
	}
	c.expectLimped(t, clustermap.NoBar)
	c.nodes[0].sample.SyncWait = 5300 * time.Microsecond
	c.pass(3 * time.Second)
	c.expectLimped(t, clustermap.SlowDisk)
}

func TestALargeExcessCountsAtOnceBesideSlowPeers(t *testing.T) {
	c := newCluster(3)
	for _, n := range c.nodes {
		n.sample.SyncWait = 120 * ms
	}
	c.pass(time.Second)
	c.nodes[0].sample.SyncWait = 400 * ms
	c.pass(time.Second)
	c.expectLimped(t, clustermap.SlowDisk)
}

func TestAnIdlePeerThatIsAsStarvedIsNoBetter(t *testing.T) {
	c := newCluster(7)
	odd, idle := c.nodes[0], c.nodes[1]
	odd.sample.Queued, idle.sample.Ran, idle.sample.Queued = 60*ms, ms, 3*ms
	c.pass(2 * time.Second)
	c.expectLimped(t, clustermap.StarvedOfCPU)
	if odd.IsClearlyBetter(odd.links[idle]) || !odd.IsClearlyBetter(odd.links[c.nodes[2]]) {
		t.Error("the wrong peer counts as better")
	}
}
