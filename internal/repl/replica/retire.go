package replica

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Retire tells the controllers that this process means to stop. They have it hand
// over its primaries, and give it no more.
func (h *Host) Retire() { h.retiring, h.reportNow = true, true }

// Retired reports whether the process can stop without a failover, or at least
// without one that waiting could spare: the other replicas may be stopping too.
func (h *Host) Retired() bool {
	for _, r := range h.replicas {
		if r != nil && r.needsThisNode() {
			return false
		}
	}
	return true
}

// needsThisNode is true of a primary that has an heir, and of any replica during a
// failover that could succeed, since that may wait for its answer or its log.
func (r *Replica) needsThisNode() bool {
	h := r.host
	staying := func(member clustermap.Member) bool {
		node := h.clusterMap.Node(member.Node)
		return member != h.self && node.Member() == member && !node.Down && !node.Stopping
	}
	return (r.lead != nil || r.config.Phase.FailsOver()) && slices.ContainsFunc(r.config.InSync, staying)
}
