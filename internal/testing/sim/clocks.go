package sim

import (
	"maps"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

const (
	year = 365 * 24 * time.Hour
	// lateness is more than any message is delayed, and less than any clock is wrong by.
	lateness = 10 * time.Minute
)

// clocks is what the checks know of wrong clocks.
type clocks struct {
	// serverError comes from a bad time server, and adds to every machine's own.
	serverError time.Duration
	// errors holds the lowest and highest error that each machine's clock has ever had.
	errors map[string]errorRange
	// excused is the errors that most of the cluster's machines have had, and so may have confirmed.
	excused errorRange
	// mayLeap says that a clock was a year ahead under a node that remembered no time, or that an operator accepted such.
	mayLeap bool
}

type errorRange struct{ low, high time.Duration }

// clockOf returns what a machine's clock shows.
func (w *world) clockOf(m *machine) time.Time { return w.wallClock().Add(m.clockError + w.serverError) }

// minority returns as many machines as can have wrong clocks while most are right. They have the most nodes.
func (w *world) minority() []*machine { return w.machines[:(len(w.machines)-1)/2] }

// setClocks gives some machines one error, so that they agree with each other.
func (w *world) setClocks(machines []*machine, by time.Duration) {
	for _, m := range machines {
		m.clockError = by
	}
	w.noteClocks()
}

func (w *world) setTimeServer(by time.Duration) {
	w.serverError = by
	w.noteClocks()
}

func (w *world) noteClocks() {
	for _, m := range w.machines {
		now, ever := m.clockError+w.serverError, w.errors[m.name()]
		w.errors[m.name()] = errorRange{min(ever.low, now), max(ever.high, now)}
	}
	w.excuseErrors(w.maps.latest)
}

// excuseErrors is called for each map too, since removing a machine can leave the wrong ones a majority.
func (w *world) excuseErrors(m *clustermap.Map) {
	var lows, highs []time.Duration
	for name := range machinesOf(m) {
		lows, highs = append(lows, w.errors[name].low), append(highs, w.errors[name].high)
	}
	if len(lows) == 0 {
		return
	}
	slices.Sort(lows)
	slices.Sort(highs)
	w.excused = errorRange{min(w.excused.low, lows[len(lows)/2]), max(w.excused.high, highs[(len(highs)-1)/2])}
}

func machinesOf(m *clustermap.Map) map[string]bool {
	names := map[string]bool{}
	for _, node := range m.Nodes {
		if !node.Removed {
			names[node.Machine] = true
		}
	}
	return names
}

func (w *world) jumpClocks(*instance) func() {
	w.setClocks(w.minority(), pick(w.random, year, -year, 0))
	return nil
}

// startWrongClocksFirst restarts everything. The nodes with right clocks come last.
func (w *world) startWrongClocksFirst(*instance) func() {
	w.setClocks(w.minority(), pick(w.random, year, year, -year))
	startTheRest := w.forgetTheTime()
	for _, inst := range w.instances {
		if inst.machine.clockError != 0 {
			w.startNode(inst)
		}
	}
	return startTheRest
}

// forgetTheTime crashes every node, and restarts every controller.
func (w *world) forgetTheTime() (startNodes func()) {
	for _, s := range w.seats {
		s.member.crash()
		w.startController(s)
	}
	return w.strikeAll(w.instances, (*world).crashNode)
}

// stepAllClocks lasts until a while after the other faults, so that the cluster may follow it.
func (w *world) stepAllClocks(*instance) func() {
	w.setTimeServer(pick(w.random, year, time.Hour, time.Hour, -time.Hour))
	return func() { w.after(w.upTo(5*time.Second), func() { w.setTimeServer(0) }) }
}

// stamps is what a partition's committed entries have said about the time.
type stamps struct {
	epoch clustermap.Version
	// lead is how far the last stamp was ahead of the true time.
	lead time.Duration
}

// checkStamp requires a time that most machines have shown. It may step only at an entry that says so.
func (h *history) checkStamp(entry *call.Entry, op *operation) {
	if entry.Time == 0 {
		if op != nil && op.needsTime() {
			h.fail(wrongTime, "%v needs the time, and is committed at %v without one", op, entry.Position)
		}
		return
	}
	stamp := time.UnixMilli(entry.Time).UTC()
	lead := stamp.Sub(h.wallClock())
	if lead > h.excused.high || lead < h.excused.low-lateness {
		h.fail(wrongTime, "%v is stamped %v", entry.Position, stamp)
	}
	if lead > year/2 && !h.mayLeap {
		h.fail(wrongTime, "%v is stamped %v, although the nodes remembered better", entry.Position, stamp)
	}
	epoch := h.stamps.epoch
	if c := call.New(entry.Payload); c.Kind == call.Settings {
		settings, _ := c.Settings()
		epoch = settings.ClockEpoch
	}
	switch {
	case epoch < h.stamps.epoch:
		h.fail(wrongTime, "%v goes back from clock epoch %d to %d", entry.Position, h.stamps.epoch, epoch)
	case epoch == h.stamps.epoch && (lead-h.stamps.lead).Abs() > lateness:
		h.fail(wrongTime, "%v is stamped %v, and no entry says that the clock was set", entry.Position, stamp)
	}
	h.stamps = stamps{epoch, lead}
}

// needsTime stands for a call that involves expiry.
func (op *operation) needsTime() bool { return op.id%2 == 0 }

// wrongAboutTime requires that once most clocks are right, so is every node.
func (w *world) wrongAboutTime() string {
	if w.serverError != 0 {
		return "the time server is still wrong"
	}
	if w.chance(0.05) {
		w.acceptClocks(isRight)
	}
	voters := slices.Collect(maps.Keys(machinesOf(w.maps.latest)))
	wrong := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.clockError == 0 || !slices.Contains(voters, m.name()) })
	if 2*len(wrong) >= len(voters) {
		return ""
	}
	for _, inst := range w.instances {
		if n := inst.node; n.host == nil || time.UnixMilli(n.host.Now()).Sub(w.wallClock()).Abs() > 2*time.Second {
			return "a node does not know the right time"
		}
	}
	return ""
}
