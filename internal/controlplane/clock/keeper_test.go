package clock

import (
	"strconv"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

const (
	day, year = 24 * time.Hour, 365 * 24 * time.Hour
	retention = 10 * time.Minute
	// silent stands for the clock of a node that is down, and unknown for a cluster without a time.
	silent, unknown = time.Duration(1), time.Duration(2)
)

// rig is a Keeper whose nodes take its word at once. Its times are errors from the true one.
type rig struct {
	t      *testing.T
	now    time.Time
	m      *clustermap.Map
	keeper *Keeper
	kept   time.Duration // by the nodes
	delay  time.Duration // of their reports
	// noted is the time and epoch at which the nodes stopped, and recalls has its error for those that have not rebooted.
	noted   control.TimeMemory
	recalls map[int]time.Duration
}

// newRig has one node for each letter, which names its machine.
func newRig(t *testing.T, machines string) *rig {
	r := &rig{t: t, now: time.UnixMilli(1_800_000_000_000), kept: unknown}
	r.m = &clustermap.Map{Level: clustermap.NewestLevel, IDRetention: retention, Partitions: make([]*clustermap.Partition, 1)}
	for i, machine := range machines {
		r.m.Nodes = append(r.m.Nodes, &clustermap.Node{ID: clustermap.NodeID(i + 1), Name: strconv.Itoa(i), Machine: string(machine)})
	}
	r.keeper = NewKeeper(r.now, r.m)
	return r
}

// run lets time pass with each node's clock wrong by so much.
func (r *rig) run(span time.Duration, clocks ...time.Duration) {
	for end := r.now.Add(span); r.now.Before(end); {
		r.now = r.now.Add(control.HeartbeatInterval)
		for i, clock := range clocks {
			sent := r.now.Add(-r.delay)
			reading := control.ClockReading{Wall: sent.Add(clock).UnixMilli(), Keeper: r.keeper.id(), Echo: r.keeper.elapsed(sent)}
			if r.kept != unknown {
				reading.Kept, reading.Epoch = sent.Add(r.kept).UnixMilli(), r.m.Clock.Epoch
			} else {
				reading.Memory = r.noted
				if kept, sameKernel := r.recalls[i]; sameKernel {
					reading.Memory.Now = sent.Add(kept).UnixMilli()
				}
			}
			if clock != silent {
				r.keeper.Hear(r.now, r.m, &control.Report{From: r.m.Nodes[i].Member(), Clock: reading})
			}
		}
		if change := r.keeper.Count(r.now, r.m); change != nil {
			r.m.Version++
			r.m.Clock = r.m.Clock.After(*change, r.m.Version)
			r.keeper.Observe(r.m)
		}
		if told := r.told(); told.Now != 0 {
			r.kept = time.UnixMilli(told.Now).Sub(r.now).Round(time.Second)
		}
	}
}

func (r *rig) told() control.ClusterTime { return r.keeper.Answer(r.now, r.m, control.ClockReading{}) }

func (r *rig) runAll(span, clock time.Duration) { r.run(span, clock, clock, clock) }

func (r *rig) expect(kept, lead time.Duration) {
	r.t.Helper()
	if got := (time.Duration(r.told().Lead) * time.Millisecond).Round(time.Second); r.kept != kept || got != lead {
		r.t.Errorf("the time is off by %v with a lead of %v; want %v and %v", r.kept, got, kept, lead)
	}
}

func TestStartNeedsMostMachines(t *testing.T) {
	for name, c := range map[string]struct {
		machines string
		clocks   []time.Duration
		want     time.Duration
	}{
		"one of three down":            {"abc", []time.Duration{0, 0, silent}, 0},
		"one of three wrong":           {"abc", []time.Duration{year, 0, 0}, 0},
		"one ahead and one down":       {"abc", []time.Duration{year, 0, silent}, unknown},
		"one behind and one down":      {"abc", []time.Duration{-year, 0, silent}, unknown},
		"two of five first":            {"abcde", []time.Duration{year, year, 0, silent, silent}, unknown},
		"two of five wrong":            {"abcde", []time.Duration{year, year, 0, 0, 0}, 0},
		"two of four wrong":            {"abcd", []time.Duration{year, year, 0, 0}, unknown},
		"most nodes on the wrong one":  {"aaaabc", []time.Duration{year, year, year, year, 0, 0}, 0},
		"only the wrong machine is up": {"aaaabc", []time.Duration{year, year, year, year, silent, silent}, unknown},
		"no two agree":                 {"abc", []time.Duration{-day, 0, year}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, c.machines)
			r.run(time.Minute, c.clocks...)
			r.expect(c.want, 0)
		})
	}
}

func TestStepIsFollowedOnlyWhenItOutlastsRequestIDs(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour, 29 * day, -year} {
		r := newRig(t, "abc")
		r.runAll(time.Second, 0)
		for range 2 { // the wait starts afresh each time
			r.runAll(retention, step)
			r.expect(0, max(step, 0))
			r.runAll(time.Second, 0)
			r.expect(0, 0)
		}
		r.runAll(retention+time.Second, step)
		r.expect(step, 0)
		r.runAll(retention+time.Second, 0)
		r.expect(0, 0)
	}
}

func TestMinorityThatStepsIsNeverFollowed(t *testing.T) {
	r := newRig(t, "abcdefghijklmnopqrstuvwxyz0123")
	clocks := make([]time.Duration, 30)
	r.run(time.Second, clocks...)
	for i := range 14 {
		clocks[i] = 2 * time.Hour
	}
	r.run(2*retention, clocks...)
	r.expect(0, 0)
}

func TestSlowLinksAreNoStep(t *testing.T) {
	for name, growth := range map[string]time.Duration{"sudden": 5 * time.Second, "gradual": 100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "abc")
			r.runAll(time.Second, 0)
			epoch := r.m.Clock.Epoch
			for r.delay < 5*time.Second {
				r.delay += growth
				r.runAll(time.Second, 0)
			}
			r.runAll(2*retention, 0)
			if r.kept < -control.ClockTolerance*time.Millisecond {
				t.Errorf("the time fell behind by %v", -r.kept)
			}
			r.delay = 0
			r.runAll(2*retention, 0)
			if r.m.Clock.Epoch != epoch {
				t.Error("the time was set anew")
			}
		})
	}
}

func TestSecondStepWaitsItsOwnTime(t *testing.T) {
	r := newRig(t, "abc")
	r.runAll(time.Second, 0)
	r.runAll(retention, 5*time.Second)
	r.runAll(retention, day)
	r.expect(0, day)
}

func TestLeapForwardIsFollowedOnlyWhenAccepted(t *testing.T) {
	r := newRig(t, "abc")
	r.runAll(time.Second, 0)
	r.runAll(10*retention, year)
	r.expect(0, 0)
	if !r.keeper.Status(r.now, r.m).Leap {
		t.Error("the status hides the leap")
	}
	r.stop(5*time.Second, 0, 1, 2)
	r.runAll(10*retention, year)
	r.expect(0, 0)
	r.accept(nil)
	r.runAll(time.Second, year)
	r.expect(year, 0)
}

func TestOnlyAnAcceptedStepForwardAgesKeys(t *testing.T) {
	r := newRig(t, "abc")
	r.runAll(time.Second, 0)
	r.runAll(time.Minute, day)
	r.expect(0, day)
	r.accept(nil)
	r.runAll(time.Second, day)
	r.expect(day, 0)
	r.expectStepped(0)
}

func TestAcceptedReturnAgesNoKeyAfterAnEarlierStep(t *testing.T) {
	r := newRig(t, "abc")
	for _, clock := range []time.Duration{0, day, day - time.Hour} {
		r.runAll(retention+time.Second, clock)
	}
	r.runAll(time.Minute, day)
	r.accept(nil)
	r.runAll(time.Second, day)
	r.expect(day, 0)
	r.expectStepped(day)
}

func TestNewLeaderKeepsTheNodesTime(t *testing.T) {
	r := newRig(t, "abc")
	r.runAll(time.Second, 0)
	r.keeper = NewKeeper(r.now, r.m)
	r.runAll(time.Minute, time.Hour)
	r.expect(0, time.Hour)
}

func TestOneNodesDriftDoesNotSpread(t *testing.T) {
	r := newRig(t, "abc")
	r.runAll(time.Second, 0)
	r.runAll(5*time.Second, silent)
	r.kept = time.Minute
	r.run(5*time.Second, 0, silent, silent)
	running := control.ClockReading{Kept: r.now.UnixMilli(), Epoch: r.m.Clock.Epoch}
	if told := r.keeper.Answer(r.now, r.m, running); told.Now != 0 {
		t.Errorf("a node with the right time is told one that is %d ms ahead", told.Now-running.Kept)
	}
	r.kept = 0
	r.runAll(time.Second, 0)
	r.expect(0, 0)
}

func TestLeadersOwnClockCorrectsNoNode(t *testing.T) {
	r := newRig(t, "abc")
	r.runAll(time.Second, 0)
	r.run(5*time.Second, -time.Minute, 0, silent)
	running := control.ClockReading{Kept: r.now.UnixMilli(), Epoch: r.m.Clock.Epoch}
	if r.keeper.Answer(r.now, r.m, running).Now != 0 {
		t.Error("a running node is told a time that most machines have not confirmed")
	}
	r.runAll(time.Second, 0)
	if r.keeper.Answer(r.now, r.m, running).Now == 0 {
		t.Error("it is told none when they have")
	}
}

func TestSuspensionCountsAtOnce(t *testing.T) {
	r := newRig(t, "abc")
	r.runAll(time.Second, 0)
	r.kept = time.Hour // the nodes have counted a sleep that the keeper's clock missed
	r.runAll(time.Second, time.Hour)
	r.expect(time.Hour, 0)
}

func TestStatusNamesTheOutvotedMachineOnce(t *testing.T) {
	r := newRig(t, "aabc")
	r.run(time.Second, day, day, 0, 0)
	if got := r.keeper.Status(r.now, r.m).Outvoted; len(got) != 1 || got[0] != (Error{"a", day.Milliseconds()}) {
		t.Errorf("outvoted: %v", got)
	}
}
