package serve

import (
	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/base/prefetch"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/repl/replica"
)

// This file only saves time. When load is spread over many keys and partitions, each request misses the processor's
// cache several times in a row. Looking at a few dozen together lets those misses overlap.

// previewCalls is how many calls the Machine is shown at a time.
const previewCalls = 32

// PreviewRequests speeds up the Submit of some requests. It returns how many it has taken.
func (h *Host) PreviewRequests(requests []*call.Request) int {
	requests = requests[:min(len(requests), previewCalls)]
	h.previewRequests(requests, func(r *partition, request *call.Request) bool { return r.admission.queueAhead(request) == none })
	return len(requests)
}

// previewHeld speeds up the turns of the first few flows in a list. It returns how many it has covered.
func (a *admission) previewHeld(list *fifo.Queue[*flow]) (covered int) {
	flows := list.Items()[:min(list.Len(), previewCalls)]
	for _, f := range flows {
		prefetch.Value(f)
	}
	for _, f := range flows {
		f.requests.Prefetch()
	}
	requests := make([]*call.Request, 0, 2*previewCalls)
	for ; covered < len(flows) && len(requests) < previewCalls; covered++ {
		held := flows[covered].requests.Items()
		for i := range min(len(held), previewCalls) {
			requests = append(requests, held[i].Request)
		}
	}
	a.replica.host.previewRequests(requests, func(*partition, *call.Request) bool { return true })
	return covered
}

// previewRequests fetches some requests, and shows the Machine those that will start.
func (h *Host) previewRequests(requests []*call.Request, starts func(*partition, *call.Request) bool) {
	for _, request := range requests {
		request.Prefetch() // another processor may have made it
	}
	h.prefetchForRequests(requests)
	for _, request := range requests {
		if !request.IsSpeculative() { // or else its payload and reply stay in the cache of its event loop
			prefetchParts(request)
		}
	}
	for i, request := range requests {
		if request.Write && i > 0 && request.Partition == requests[i-1].Partition {
			continue // probably a hot key, and a write's members are fetched once it commits
		}
		if r := h.partition(request.Partition); r != nil && !request.IsSpeculative() && !request.AsksIndex && starts(r, request) {
			h.upcoming = append(h.upcoming, call.Previewed{Partition: request.Partition, Call: h.callOf(request)})
		}
	}
	h.preview()
}

func prefetchParts(request *call.Request) {
	prefetchPayload(request.Payload)
	if !request.Write { // a write's reply is made after its commit
		request.PrefetchRoom()
	}
	if request.Refusals != nil {
		prefetch.SharedValue(request.Refusals)
	}
}

// prefetchPayload leaves the memory to others too, since the next payload lies beside it.
func prefetchPayload(payload []byte) {
	const usualPayload = 128
	prefetch.SharedSlice(payload[:min(len(payload), usualPayload)])
}

// prefetchBehind fetches the later requests of a long flow, which previewHeld has not reached.
func (f *flow) prefetchBehind() {
	const ahead = previewCalls / 4
	if held := f.requests.Items(); len(held) > 2*ahead {
		held[2*ahead].Prefetch()
		prefetchPayload(held[ahead].Payload)
	}
}

// previewSteps shows the entries that the first few of some replicas will apply. It returns how many replicas that covers.
func (h *Host) previewSteps(replicas []*replica.Replica) (covered int) {
	replicas = replicas[:min(len(replicas), previewCalls)]
	prefetchForSteps(replicas)
	for ; covered < len(replicas) && len(h.upcoming) < previewCalls; covered++ {
		r := partitionOf(replicas[covered])
		r.AdvanceCommit()
		if !r.waiting && r.running == nil && r.CanApply() {
			r.addUpcoming()
		}
	}
	h.preview()
	return covered
}

func (r *partition) addUpcoming() {
	if entries := r.Committed(); len(entries) > 0 && !r.hasOpened(&entries[0]) {
		r.openCalls(entries)
	}
}

// lookAhead lets the Machine get ready for a long log, as a hot key has in a peak.
func (r *partition) lookAhead() {
	if r.End().Seq-r.Applied() > 2*openedCalls && r.running == nil {
		r.host.Machine.LookAhead(r.id, r.Unapplied())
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

// prefetchForRequests fetches the state of the partitions that some requests are for. When load is
// spread over thousands of those, each request meets a cold one.
func (h *Host) prefetchForRequests(requests []*call.Request) {
	replicas := make([]*replica.Replica, 0, previewCalls)
	for i, request := range requests {
		if r := h.partition(request.Partition); r != nil && (i == 0 || request.Partition != requests[i-1].Partition) {
			prefetch.Value(r)
			replicas = append(replicas, h.Replica(request.Partition))
		}
	}
	replica.PrefetchForReading(replicas)
	for _, r := range replicas {
		partitionOf(r).inflight.reads.Prefetch()
	}
}

// Prefetch fetches what a tick will use.
func (application) Prefetch(replicas []*replica.Replica) {
	replica.PrefetchForLogging(replicas)
	for _, r := range replicas {
		prefetch.Value(partitionOf(r))
	}
}

// prefetchForSteps fetches what the steps of some replicas will use.
func prefetchForSteps(replicas []*replica.Replica) {
	application{}.Prefetch(replicas)
	for _, r := range replicas {
		partitionOf(r).opened.Prefetch()
		partitionOf(r).inflight.writes.Prefetch()
	}
}
