package serve

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// This file is about a cluster that is closed to clients: a standby, or a source that is being or has been replaced.

// passesClosure reports whether a primary takes a request all the same. Pops and blocks that have begun must be
// able to end, and the data can still be backed up.
func (r *partition) passesClosure(request *call.Request) bool {
	return r.host.Closed() && r.MayPropose() && (settles(request) || !request.Write && call.KindOf(request.Payload) == call.Restore)
}

// yieldIfQuiet has each primary of a switch yield once nothing is in doubt. Its successor will run every pop that is
// still open, so it waits to withdraw those that it has held, and gives the owners of the others their time.
func (h *Host) yieldIfQuiet() {
	if h.Map().Standby.Role != clustermap.Yielding {
		return
	}
	for _, r := range h.partitions {
		if r != nil && r.MayPropose() && r.IsIdle() && !r.awaitsVerdict() {
			r.Yield()
		}
	}
}

func (r *partition) awaitsVerdict() bool {
	for lock, pop := range r.lead.pops {
		if r.host.Machine.Blocks(r.id).Has(lock) && (pop.isHeld || pop.age < wantedPatience) {
			return true
		}
	}
	return false
}
