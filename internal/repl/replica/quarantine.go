package replica

import "lanternfall.example/tallow/internal/proto/clustermap"

// Distrust quarantines this node's copy of a partition, whose data is known to be
// wrong. A restart does not lift that, or the copy could be made primary.
func (h *Host) Distrust(id clustermap.PartitionID) {
	if r := h.Replica(id); r != nil && !r.busy {
		h.machine.Condemn(id)
		r.quarantine()
	}
}

// quarantine has the replica serve and apply nothing more until a snapshot from another has replaced it.
func (r *Replica) quarantine() {
	if r.damaged {
		return
	}
	r.host.stats.Quarantines++
	r.damaged, r.follow.greet, r.panickedAt = true, true, clustermap.Position{}
	if r.lead != nil {
		for _, f := range r.lead.followers {
			f.stop() // no snapshot of this data may spread
		}
	}
	r.service.Interrupt(CopyLost)
	r.noteChange()
	r.Watch()
}
