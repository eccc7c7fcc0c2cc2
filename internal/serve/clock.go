package serve

import (
	"time"

	"lanternfall.example/tallow/internal/base/broken"
)

// timelessAfter is how long all requests wait for a node to learn the cluster's time. From then on, those that don't need it are served.
const timelessAfter = 2 * time.Second

// tickTimeless notices that the node has long been without the time.
func (h *Host) tickTimeless() {
	switch {
	case h.KnowsTime():
		h.knewTimeAt, h.timeless = h.now, false
	case !h.timeless && h.now-h.knewTimeAt >= timelessAfter:
		h.timeless = true
		for _, r := range h.partitions {
			if r != nil && r.admission.held.Len() > 0 {
				r.admission.retry()
			}
		}
	}
}

// waitsForTime reports whether a request must be held because the node does not know the time.
func (a *admission) waitsForTime(p pending) bool {
	r, h := a.replica, a.replica.host
	return !h.KnowsTime() && (!h.timeless || h.Machine.NeedsTime(r.id, h.callOf(p.Request)) && !broken.Rule("calls that need the time run without one"))
}
