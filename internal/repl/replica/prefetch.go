package replica

import (
	"lanternfall.example/tallow/internal/base/prefetch"
	"lanternfall.example/tallow/internal/base/wire"
	"lanternfall.example/tallow/internal/proto/call"
)

// This file has the processor fetch replicas' own state before it is used. When load is spread over
// thousands of them, each request or message meets a cold one, and would miss the cache ten times in a row.

// prefetchForMessages reads ahead through a frame, and returns how many messages it has covered.
func (h *Host) prefetchForMessages(ahead *wire.Reader) (covered int) {
	replicas := make([]*replica, 0, previewCalls)
	for m := &h.incoming; covered < previewCalls && ahead.Len() > 0; covered++ {
		if m.read(ahead) != nil {
			return previewCalls
		}
		if r := h.replica(m.partition); r != nil && (m.kind == kindAppend || m.kind == kindShownAppend || m.kind == kindAck || m.kind == kindUnreadyAck) {
			replicas = append(replicas, r)
		}
	}
	prefetchForLogging(replicas)
	return covered
}

func (h *Host) prefetchForRequests(requests []*call.Request) {
	replicas := make([]*replica, 0, previewCalls)
	for _, request := range requests {
		r := h.replica(request.Partition)
		if r != nil && (len(replicas) == 0 || r != replicas[len(replicas)-1]) {
			replicas = append(replicas, r)
		}
	}
	prefetchReplicas(replicas)
}

// prefetchSynced fetches the replicas that a sync has just served.
func (h *Host) prefetchSynced() {
	for _, wait := range h.syncing.items() {
		if wait.mark > h.synced {
			return
		}
		if wait.replica != nil {
			prefetch.Value(wait.replica)
		}
	}
}

// prefetchReplicas fetches what a read needs. It takes all the replicas through each level of their pointers together.
func prefetchReplicas(replicas []*replica) {
	for _, r := range replicas {
		prefetch.Value(r)
	}
	for _, r := range replicas {
		prefetch.Value(r.config)
		prefetch.Slice(r.history.Ends)
		if r.lead != nil {
			prefetch.Value(r.lead)
			r.inflight.reads.prefetch()
		}
	}
}

// prefetchForLogging also fetches what entries pass through.
func prefetchForLogging(replicas []*replica) {
	prefetchReplicas(replicas)
	for _, r := range replicas {
		r.tail.prefetch()
		r.opened.prefetch()
		r.inflight.writes.prefetch()
		for _, f := range r.followers() {
			prefetch.Value(f)
		}
	}
	for _, r := range replicas {
		for _, f := range r.followers() {
			f.unacked.prefetch()
		}
	}
}

func (r *replica) followers() []*follower {
	if r.lead == nil {
		return nil
	}
	return r.lead.followers
}

// prefetch fetches the front of the queue, which in a short one is also its end.
func (q *queue[T]) prefetch() { prefetch.Slice(q.buf[q.head:min(q.head+2, cap(q.buf))]) }
