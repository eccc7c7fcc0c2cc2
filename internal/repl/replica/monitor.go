package replica

import (
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Two nodes that cannot work together soon share no partition. The controllers then have them stay
// peers, so that heartbeats show when the link is mended, and no replica has to be moved to find out.

// monitorFor is how long one such request holds. It bridges a change of the controllers' leader.
const monitorFor = 30 * time.Second

// Monitor keeps members as peers for a while. It reports whether [Host.Peers] has changed.
func (h *Host) Monitor(members []clustermap.Member) (changed bool) {
	for member, until := range h.monitored {
		if h.now > until {
			delete(h.monitored, member)
			changed = true
		}
	}
	for _, member := range members {
		if h.clusterMap.Current(member) {
			_, known := h.monitored[member]
			h.monitored[member], changed = h.now+monitorFor, changed || !known
		}
	}
	if changed {
		h.updatePeers()
		h.rankPeers()
	}
	return changed
}
