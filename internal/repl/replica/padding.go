package replica

import (
	"math"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
)

// Heartbeats pass a link that drops large packets, and would show it as mended. So a link
// that is in doubt also carries padding, which is more than the largest packet holds.

const (
	paddingBytes    = 10 << 10
	paddingInterval = time.Second
)

// padding is an append to a partition that no cluster has, which every release ignores.
var padding = message{kind: kindAppend, partition: math.MaxUint16, entries: []call.Entry{{Payload: make([]byte, paddingBytes)}}}

// padIfReconnected pads the first frame after a link broke, so that only a large one ends the suspicion.
func (h *Host) padIfReconnected(p *peer) {
	if p.contacted {
		h.send(p, &padding)
	}
}

func (h *Host) padIfMonitored(p *peer) {
	if _, monitored := h.monitored[p.member]; monitored && h.now >= p.paddingDue {
		p.paddingDue = h.now + paddingInterval
		h.send(p, &padding)
	}
}
