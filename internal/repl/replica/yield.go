package replica

// This file is a primary's part in a switch. While its cluster is closed to clients it starts no request. Once those that it has
// started have ended, it yields: it logs nothing more, and only then has a part in a cut. So such a cut has every acknowledged write.

// Closed reports whether the cluster's role keeps it from serving clients.
func (h *Host) Closed() bool { return h.closed }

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
