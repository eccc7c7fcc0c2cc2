package replica

import (
	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/resp"
)

// Settings reach a partition only through its log, so all its replicas change over at the same
// entry. Every epoch's marker carries them, and so no request of an epoch runs under older ones.

func (h *Host) refreshSettings() {
	next := h.clusterMap.Settings()
	if h.knowsTime() {
		next.ClockEpoch, next.ClockStepped = h.clock.epoch, h.clusterMap.Clock.Stepped
	}
	if next == h.settings {
		return
	}
	h.settings = next
	for _, r := range h.replicas {
		if r != nil && r.lead != nil {
			r.touch()
		}
	}
}

func (r *replica) wantedSettings() clustermap.Settings {
	settings := r.host.settings
	settings.SortedSetBytes = r.lead.sortedSetBytes
	return settings
}

func (r *replica) proposeSettings() {
	l, next := r.lead, r.wantedSettings()
	at := r.propose(call.SettingsPayload(next))
	if next.ClockEpoch != l.settings.ClockEpoch {
		l.clockFrom = at.Seq
	}
	l.settings = next
}

// refuseTooNew keeps a command out of the log until that has the command's level. Even a read might be logged.
func (a *admission) refuseTooNew(p pending) {
	r := a.replica
	p.Reply.Body = resp.AppendError(p.Reply.Body, p.Call.TooNewFor(r.lead.settings.Level).Error())
	if p.Declared {
		p.NoteRefusal()
	}
	r.host.finish(p.Request, call.Done)
}

// onClock reports whether the partition has taken up the node's clock. Until then a stamp from a
// clock that has been set anew would pass for time gone by, or for none.
func (r *replica) onClock() bool {
	if broken.Rule("a clock that was set is used before the log says so") {
		return true
	}
	return r.lead.settings.ClockEpoch == r.host.settings.ClockEpoch && r.applied >= r.lead.clockFrom
}
