package clock

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/control"
)

// stop has everything down for a while. All machines reboot but the given ones.
func (r *rig) stop(span time.Duration, stayUp ...int) {
	r.noted = control.TimeMemory{Epoch: r.m.Clock.Epoch, Last: r.now.Add(r.kept).UnixMilli()}
	r.recalls = map[int]time.Duration{}
	for _, node := range stayUp {
		r.recalls[node] = r.kept
	}
	r.now, r.kept = r.now.Add(span), unknown
	r.keeper = NewKeeper(r.now, r.m)
}

func (r *rig) accept(stoppedFor *time.Duration) {
	r.keeper.Accept(&Acceptance{Time: r.keeper.Status(r.now, r.m).Shown, StoppedFor: stoppedFor})
}

func (r *rig) expectStepped(want time.Duration) {
	r.t.Helper()
	if got := time.Duration(r.m.Clock.Stepped) * time.Millisecond; (got - want).Abs() > 5*time.Second {
		r.t.Errorf("the steps add up to %v; want %v", got, want)
	}
}

func TestStartIsJudgedByWhatTheNodesRemember(t *testing.T) {
	const hour = time.Hour
	all, one := []int{0, 1, 2}, []int{0}
	for name, c := range map[string]struct {
		earlier       []time.Duration // errors of the clocks that the cluster has followed
		stopped       time.Duration
		stayUp        []int
		clock         time.Duration
		want, stepped time.Duration
		doubt         Doubt
	}{
		"a year on the same kernels":          {stopped: year, stayUp: all},
		"a year that one kernel has counted":  {stopped: year, stayUp: one},
		"a leap on the same kernels":          {stayUp: all, clock: year},
		"a step forward on the same kernels":  {stayUp: all, clock: hour},
		"a step back on the same kernels":     {stopped: day, stayUp: all, clock: -hour, want: -hour, stepped: -hour},
		"a step that one kernel has measured": {stayUp: one, clock: hour, want: unknown, doubt: Stepped},
		"a power cut":                         {stopped: 23 * hour},
		"a long power cut":                    {stopped: 25 * hour, want: unknown, doubt: LongOutage},
		"a leap during a reboot":              {clock: year, want: unknown, doubt: LongOutage},
		"a step back during a reboot":         {clock: -year, want: -year, stepped: -year},
		"a partial return during a reboot": {
			earlier: []time.Duration{-2 * hour}, clock: -hour, want: unknown, stepped: -2 * hour, doubt: MaybeAReturn,
		},
		"a whole return during a reboot":      {earlier: []time.Duration{-year}, stopped: hour},
		"a reboot after a step back":          {earlier: []time.Duration{-2 * hour}, stopped: 4 * time.Minute, clock: -2 * hour, want: -2 * hour, stepped: -2 * hour},
		"a power cut after a step was undone": {earlier: []time.Duration{day, 0}, stopped: hour},
		"a return after an earlier step":      {earlier: []time.Duration{day, day - hour}, clock: day, want: day, stepped: day},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "abc")
			r.runAll(time.Second, 0)
			for _, clock := range c.earlier {
				r.runAll(retention+time.Second, clock)
			}
			r.stop(c.stopped, c.stayUp...)
			r.runAll(time.Second, c.clock)
			if doubt := r.keeper.Status(r.now, r.m).Doubt; r.kept != c.want || doubt != c.doubt {
				t.Errorf("the time is off by %v, with doubt %d; want %v and %d", r.kept, doubt, c.want, c.doubt)
			}
			r.expectStepped(c.stepped)
		})
	}
}

func TestNotesOfAnEarlierEpochShowALeapAndMeasureNoStep(t *testing.T) {
	for clock, want := range map[time.Duration]time.Duration{-time.Hour: -time.Hour, year: unknown} {
		r := newRig(t, "abc")
		r.runAll(time.Second, 0)
		r.stop(time.Second, 0, 1, 2)
		r.noted.Epoch--
		r.runAll(time.Second, clock)
		r.expect(want, 0)
		r.expectStepped(0)
	}
}

func TestPartialReturnOnTheSameKernelsIsMeasured(t *testing.T) {
	r := newRig(t, "abc")
	r.runAll(time.Second, 0)
	r.runAll(retention+time.Second, -2*time.Hour)
	r.stop(time.Minute, 0, 1, 2)
	r.runAll(retention+time.Second, -time.Hour)
	r.expect(-time.Hour, 0)
	r.expectStepped(-time.Hour)
}

func TestOperatorTellsAReturnFromAnOutage(t *testing.T) {
	for stoppedFor, stepped := range map[*time.Duration]time.Duration{nil: -2 * time.Hour, new(10 * time.Minute): -time.Hour} {
		r := newRig(t, "abc")
		r.runAll(time.Second, 0)
		r.runAll(retention+time.Second, -2*time.Hour)
		r.stop(10 * time.Minute)
		r.runAll(time.Second, -time.Hour)
		r.accept(stoppedFor)
		r.runAll(time.Second, -time.Hour)
		r.expect(-time.Hour, 0)
		r.expectStepped(stepped)

		r.stop(20 * time.Minute)
		r.runAll(time.Second, -time.Hour)
		r.expect(-time.Hour, 0) // nobody is asked about that step back again
	}
}

func TestClocksThatArePutRightEndTheWait(t *testing.T) {
	r := newRig(t, "abc")
	r.runAll(time.Second, 0)
	r.stop(time.Minute)
	r.runAll(2*retention, year)
	r.expect(unknown, 0)
	r.runAll(time.Second, 0)
	r.expect(0, 0)
}

func TestAcceptanceCoversOnlyTheTimeThatWasShown(t *testing.T) {
	r := newRig(t, "abc")
	r.runAll(time.Second, 0)
	r.stop(2 * day)
	r.runAll(time.Second, 0)
	r.accept(nil)
	r.runAll(time.Second, year)
	r.runAll(time.Second, 0)
	r.expect(unknown, 0)
}

func TestMinorityGivesTheTimeOnlyWhenAccepted(t *testing.T) {
	r := newRig(t, "abcd")
	r.run(time.Second, 0, 0, 0, 0)
	r.stop(time.Minute, 0, 1)
	for _, second := range []time.Duration{time.Hour, 0} {
		r.run(time.Minute, 0, second, silent, silent)
		r.expect(unknown, 0)
		r.accept(nil)
		r.run(time.Second, 0, second, silent, silent)
	}
	r.expect(0, 0)
}
