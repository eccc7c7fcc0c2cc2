package replica

import (
	"lanternfall.example/tallow/internal/base/prefetch"
	"lanternfall.example/tallow/internal/proto/call"
)

// previewCalls is how many calls the Machine is shown at a time.
const previewCalls = 32

// PreviewRequests speeds up the Submit of some requests. It returns how many it has taken.
func (h *Host) PreviewRequests(requests []*call.Request) int {
	requests = requests[:min(len(requests), previewCalls)]
	h.previewRequests(requests, func(r *replica, request *call.Request) bool { return r.admission.queueAhead(request) == none })
	return len(requests)
}

// previewHeld speeds up the turns of the first few flows in a list. It returns how many it has covered.
func (a *admission) previewHeld(list *queue[*flow]) (covered int) {
	flows := list.items()[:min(list.len(), previewCalls)]
	for _, f := range flows {
		prefetch.Value(f)
	}
	for _, f := range flows {
		f.requests.prefetch()
	}
	requests := make([]*call.Request, 0, 2*previewCalls)
	for ; covered < len(flows) && len(requests) < previewCalls; covered++ {
		held := flows[covered].requests.items()
		for i := range min(len(held), previewCalls) {
			requests = append(requests, held[i].Request)
		}
	}
	a.replica.host.previewRequests(requests, func(*replica, *call.Request) bool { return true })
	return covered
}

// previewRequests fetches some requests, and shows the Machine those that will start.
func (h *Host) previewRequests(requests []*call.Request, starts func(*replica, *call.Request) bool) {
	for _, request := range requests {
		prefetch.Value(request) // another processor may have made it
	}
	h.prefetchForRequests(requests)
	for _, request := range requests {
		if !request.HasDraft() { // or else its payload and reply stay in the cache of its event loop
			prefetchParts(request)
		}
	}
	for i, request := range requests {
		if request.Write && i > 0 && request.Partition == requests[i-1].Partition {
			continue // probably a hot key, and a write's members are fetched once it commits
		}
		if r := h.replica(request.Partition); r != nil && !request.HasDraft() && !request.AsksIndex && starts(r, request) {
			h.upcoming = append(h.upcoming, call.Previewed{Partition: request.Partition, Call: h.callOf(request)})
		}
	}
	h.preview()
}

func prefetchParts(request *call.Request) {
	const usualPayload = 128
	prefetch.Slice(request.Payload[:min(len(request.Payload), usualPayload)])
	request.PrefetchRoom()
	if request.Refusals != nil {
		prefetch.Value(request.Refusals)
	}
}

// previewSteps shows the entries that the first few of some replicas will apply. It returns how many replicas that covers.
func (h *Host) previewSteps(replicas []*replica) (covered int) {
	replicas = replicas[:min(len(replicas), previewCalls)]
	prefetchForLogging(replicas)
	for ; covered < len(replicas) && len(h.upcoming) < previewCalls; covered++ {
		r := replicas[covered]
		if r.lead != nil {
			r.advanceCommit()
		}
		if (r.lead != nil || r.applyPutOff || r.share.starved) && !r.waiting && r.running == nil && r.canApply() {
			r.addUpcoming()
		}
	}
	h.preview()
	return covered
}

func (r *replica) addUpcoming() {
	if entries := r.nextToApply(); len(entries) > 0 && !r.hasOpened(&entries[0]) {
		r.openCalls(entries)
	}
}

// preview leaves a lone call alone, since its misses have nothing to overlap with.
func (h *Host) preview() {
	if len(h.upcoming) > 1 {
		h.Machine.Preview(h.upcoming)
	}
	clear(h.upcoming)
	h.upcoming = h.upcoming[:0]
}
