package replica

// This file is a primary's part in a switch. While its cluster is closed to clients it starts no request. Once those that it has
// started have ended, it yields: it logs nothing more, and only then has a part in a cut. So such a cut has every acknowledged write.

// Closed reports whether the cluster's role, or a fence, keeps it from serving clients.
func (h *Host) Closed() bool { return h.closed }

// Fence closes the node until its map has the term of a successor. By then the controllers have heard of that one too, and decide.
// It reports whether that is news.
func (h *Host) Fence(term uint64) bool {
	wasFenced := h.IsFenced()
	h.fence = max(h.fence, term)
	h.reviewClosing()
	return h.IsFenced() && !wasFenced
}

// IsFenced reports whether a fence stands.
func (h *Host) IsFenced() bool { return h.fence > h.clusterMap.Standby.Term }

func (h *Host) reviewClosing() {
	closed := !h.clusterMap.Standby.Role.ServesClients() || h.IsFenced()
	if closed == h.closed {
		return
	}
	h.closed = closed
	for _, r := range h.replicas {
		if r != nil && !r.busy {
			r.noteClosing()
		}
	}
}

// IsIdle reports whether a leader has applied its whole log, and answered all that it has started.
func (r *Replica) IsIdle() bool { return r.applied == r.End().Seq && !r.service.Pending().Requests }

// Yield has an idle leader log nothing more in its epoch, until the cluster's role changes.
func (r *Replica) Yield() { r.lead.yielded = true }

// noteClosing follows any change of the cluster's role.
func (r *Replica) noteClosing() {
	if r.lead != nil {
		r.lead.yielded = false
	}
	r.noteChange()
	r.Watch()
}
