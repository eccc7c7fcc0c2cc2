package clock

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
)

// When all nodes start together, none has the time, and wrong clocks would expire keys for good. So the
// clocks are compared with what the nodes remember, and an operator is asked where that leaves much doubt.

// Both are in milliseconds.
const (
	// longestOutage is the most time that is believed to have passed while no kernel ran to measure it.
	longestOutage = 24 * 3600 * 1000
	// briefOutage is the same while a step back may yet prove wrong, since the clocks' return would look like an outage.
	briefOutage = 5 * 60 * 1000
)

// A Doubt is why the clocks' time is not taken at a start. Zero is none.
type Doubt uint8

const (
	// LongOutage is a gap of over longestOutage.
	LongOutage Doubt = iota + 1
	// MaybeAReturn is a gap that is shorter than the step back before it.
	MaybeAReturn
	// Stepped is a step that too few machines have measured to be sure of.
	Stepped
)

// verdict is what the nodes' memories make of the clocks.
type verdict struct {
	// unmoved says that the clocks show the very time that a kernel has kept.
	unmoved bool
	// gap is how far they are ahead of the time that was kept, or else of the last that was known. Of that, step did not truly pass.
	gap, step int64
	doubt     Doubt
}

// judge compares the offset that the clocks show with the memories in a poll.
func judge(walls int64, poll poll, clock clustermap.Clock) verdict {
	if slices.ContainsFunc(poll.recalled, func(recalled int64) bool { return control.ClocksAgree(walls, recalled) }) {
		return verdict{unmoved: true}
	}
	if len(poll.recalled) > 0 {
		recalled, byMost := majorityTime(poll.recalled, poll.machines)
		if byMost && walls < recalled || broken.Rule("a step that was measured at a start is followed at once") { // a step back expires nothing
			return verdict{gap: walls - recalled, step: walls - recalled}
		}
		step := walls - poll.recalled[(len(poll.recalled)-1)/2]
		return verdict{gap: step, step: step, doubt: Stepped}
	}
	if poll.last == nil {
		return verdict{}
	}
	v, setBack := verdict{gap: walls - *poll.last}, clock.OpenSetBack()
	switch {
	case poll.outdated: // the gap may include a step that has been followed already
	case v.gap < -control.ClockTolerance:
		v.step = v.gap
	case v.gap >= setBack-control.ClockTolerance: // if that was no return, keys only live longer
		v.step = setBack
	case v.gap > briefOutage:
		v.doubt = MaybeAReturn
	}
	if v.gap-v.step > longestOutage && !broken.Rule("a long outage is taken on trust") {
		v.doubt = LongOutage
	}
	// A step back that seemed to undo a step forward raises no doubt, but may have been wrong too.
	if !poll.outdated && v.gap >= clock.SetBack-control.ClockTolerance {
		v.step = clock.SetBack
	}
	return v
}

// start finds the time while no running node has it.
func (k *Keeper) start(m *clustermap.Map, poll poll) *clustermap.ClockChange {
	walls, agreed := majorityTime(poll.walls, poll.machines)
	recalled, byMost := majorityTime(poll.recalled, poll.machines)
	switch v := judge(walls, poll, m.Clock); {
	case agreed && v.unmoved:
		k.known, k.confirmed, k.offset = true, true, walls
	case agreed && v.doubt == 0:
		return k.propose(walls, v.step)
	case byMost: // as if the nodes had run on, so a step forward is waited out
		k.known, k.offset = true, recalled
	case k.accepted != nil:
		return k.startAsAccepted(m, poll)
	}
	return nil
}

// Acceptance is an operator's word that the clocks of the machines that are heard are right.
type Acceptance struct {
	// Time is the [Status.Shown] that it refers to.
	Time int64
	// StoppedFor, if set, is how much time truly passed while the cluster had none.
	StoppedFor *time.Duration `cbor:",omitempty"`
}

// acceptanceLife is how far the clocks may move from an Acceptance before it lapses.
const acceptanceLife = 10 * time.Second

// Accept takes an acceptance, which Count then carries out.
func (k *Keeper) Accept(a *Acceptance) { k.accepted = a }

// checkAcceptance drops one that is not about what the clocks now show.
func (k *Keeper) checkAcceptance(now time.Time, poll poll) {
	if k.accepted == nil {
		return
	}
	shown, agreed := poll.shown()
	if off := time.Duration(shown+k.elapsed(now)-k.accepted.Time) * time.Millisecond; !agreed || off.Abs() > acceptanceLife {
		k.accepted = nil
	}
}

func (k *Keeper) startAsAccepted(m *clustermap.Map, poll poll) *clustermap.ClockChange {
	shown, _ := poll.shown()
	v := judge(shown, poll, m.Clock)
	if v.doubt == Stepped {
		v.step = acceptedStep(v.step, m)
	}
	if stopped := k.accepted.StoppedFor; stopped != nil && len(poll.recalled) == 0 {
		v.step = max(v.gap-stopped.Milliseconds(), min(v.gap, 0))
	}
	return k.propose(shown, v.step)
}

// MayAsk reports whether a step back is open that would put an outage of over a few minutes in doubt.
func MayAsk(m *clustermap.Map) bool { return m.Clock.OpenSetBack() > briefOutage }
