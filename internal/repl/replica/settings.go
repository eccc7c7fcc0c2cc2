package replica

import (
	"lanternfall.example/tallow/internal/base/broken"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Settings reach a partition only through its log, so all its replicas change over at the same
// entry. Every epoch's marker carries them, and so no request of an epoch runs under older ones.

func (h *Host) refreshSettings() {
	next := h.clusterMap.Settings()
	if h.KnowsTime() {
		logged := h.clusterMap.LoggedClock()
		next.ClockEpoch, next.ClockStepped = logged.Epoch, logged.Stepped
	}
	if next == h.settings {
		return
	}
	h.settings = next
	for _, r := range h.replicas {
		if r != nil && r.lead != nil {
			r.Touch()
		}
	}
}

func (r *Replica) wantedSettings() clustermap.Settings {
	settings := r.host.settings
	settings.SortedSetBytes = r.lead.sortedSetBytes
	return settings
}

func (r *Replica) proposeSettings() {
	l, next := r.lead, r.wantedSettings()
	at := r.Propose(r.host.application.SettingsPayload(next))
	if next.ClockEpoch != l.settings.ClockEpoch {
		l.clockFrom = at.Seq
	}
	l.settings = next
}

// onClock reports whether the partition has taken up the node's clock. Until then a stamp from a
// clock that has been set anew would pass for time gone by, or for none.
func (r *Replica) onClock() bool {
	if broken.Rule("a clock that was set is used before the log says so") {
		return true
	}
	return r.lead.settings.ClockEpoch == r.host.settings.ClockEpoch && r.applied >= r.lead.clockFrom
}

// Level returns the feature level that the map gives the cluster.
func (h *Host) Level() clustermap.Level { return h.settings.Level }

// LoggedLevel returns the feature level under which a leader's next entry will run. It may lag the map's for one step.
func (r *Replica) LoggedLevel() clustermap.Level { return r.lead.settings.Level }
