package replica

import (
	"math"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/replog"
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

// Heartbeats pass a link that drops large packets, and would show it as mended. So a link
// that is in doubt also carries padding, which is more than the largest packet holds.

const (
	paddingBytes    = 10 << 10
	paddingInterval = 5 * time.Second
)

// padding is an append to a partition that no cluster has, which every release ignores.
var padding = message{kind: kindAppend, partition: math.MaxUint16, entries: []replog.Entry{{Payload: make([]byte, paddingBytes)}}}

// padIfReconnected pads the first frame after a link broke, so that only a large one ends the suspicion.
func (h *Host) padIfReconnected(p *peer) {
	if p.contacted {
		h.send(p, &padding)
	}
}

// padIfMonitored pads one link in each interval, in turn. After a cut all of a node's links are monitored, and padding each could fill a narrow one.
func (h *Host) padIfMonitored(p *peer) {
	if _, monitored := h.monitored[p.member]; monitored && h.now >= max(p.paddingDue, h.paddingDue) {
		h.paddingDue, p.paddingDue = h.now+paddingInterval, h.now+paddingInterval*time.Duration(len(h.monitored))
		h.send(p, &padding)
	}
}
