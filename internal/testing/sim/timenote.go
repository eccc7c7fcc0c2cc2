package sim

import (
	"time"

	"lanternfall.example/tallow/internal/controlplane/clock"
	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/control"
	"lanternfall.example/tallow/internal/sys/host"
)

var timeRecalled = newEvent("time recalled on the same kernel")

// clocksAccepted is too rare for every search to meet, so a scenario has it.
const clocksAccepted Event = "clocks accepted"

// timeNote is what package node keeps in a folder.
type timeNote struct {
	epoch clustermap.Version
	time  int64
	host  host.Identity
	at    time.Duration
}

func (n *node) recallTime() {
	note := n.disk.timeNote
	memory := control.TimeMemory{Epoch: note.epoch, Last: note.time}
	if n.record.SameBoot(note.host) {
		n.saw(timeRecalled)
		memory.Now = note.time + (n.now - note.at).Milliseconds()
	}
	n.host.Recall(memory)
}

// noteTime follows each tick. A node with no note of the present epoch can't tell that its clock has leapt.
func (n *node) noteTime() {
	note, now := &n.disk.timeNote, n.host.Now()
	if now != 0 && (note.epoch != n.clusterMap.Clock.Epoch || n.now-note.at > time.Second) {
		*note = timeNote{n.clusterMap.Clock.Epoch, now, n.record.Identity, n.now}
	}
	if note.epoch != n.maps.latest.Clock.Epoch || note.epoch == 0 {
		n.mayLeap = n.mayLeap || n.machine.clockError+n.serverError > year/2
	}
}

// acceptClocks does what `tallow clock accept` does, if the cluster waits for that and wanted likes the clocks' error.
func (w *world) acceptClocks(wanted func(lead time.Duration) bool) {
	w.ask(nil, func(view *controller.View) {
		clocks := view.Clocks
		if waits := clocks.Doubt != 0 || clocks.Leap; waits && wanted(time.UnixMilli(clocks.Shown).Sub(w.wallClock())) {
			w.saw(clocksAccepted)
			w.request(&controller.AdminRequest{AcceptClocks: &clock.Acceptance{Time: clocks.Shown}}, func(*controller.View) {})
		}
	})
}

func isRight(lead time.Duration) bool { return lead.Abs() < time.Minute }

// orderAcceptance is an operator who checks the clocks first.
func (w *world) orderAcceptance(*instance) func() {
	w.acceptClocks(isRight)
	return nil
}

// restartUnderOtherClocks steps all clocks while no process runs.
func (w *world) restartUnderOtherClocks(inst *instance) func() {
	startNodes, putRight := w.forgetTheTime(), w.stepAllClocks(inst)
	w.after(w.upTo(100*time.Millisecond), startNodes)
	return putRight
}
