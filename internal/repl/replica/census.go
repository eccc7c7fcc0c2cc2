package replica

import (
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// awaitsCensus reports whether a block must wait for the count of its messages' subscribers, which is logged with it.
func (a *admission) awaitsCensus(request *call.Request, c *call.Call) bool {
	r := a.replica
	if !c.LacksCensus() || r.lead.settings.Level < clustermap.Level5 {
		return false
	}
	if request.Census == nil {
		census := new(call.Census)
		request.Census = census
		r.host.Subscribers.CountSubscribers(c.Channels(), func(counts []int64) {
			census.Counts = counts
			a.retry()
		})
	}
	return request.Census.Counts == nil
}

// countAhead starts the census of the requests behind one that waits for its own, so that a pipeline waits once.
func (a *admission) countAhead(requests []pending) {
	h := a.replica.host
	for _, p := range requests {
		if p.Write && p.Census == nil && a.replica.serving() {
			c := h.calls.Open(p.Payload)
			if c.Kind == call.Command && c.DecodeShort() == nil {
				a.awaitsCensus(p.Request, c)
			}
			h.calls.Release(c)
		}
	}
}
