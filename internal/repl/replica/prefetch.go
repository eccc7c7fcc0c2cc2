package replica

import "lanternfall.example/tallow/internal/base/prefetch"

// This file has the processor fetch replicas' own state before it is used. When load is spread over
// thousands of them, each request or message meets a cold one, and would miss the cache ten times in a row.

// prefetchBatch is how many replicas are fetched together.
const prefetchBatch = 32

// prefetchForMessages fetches the replicas of the appends and acks among some messages.
func (h *Host) prefetchForMessages(messages []message) {
	replicas := make([]*Replica, 0, prefetchBatch)
	for i := range messages {
		m := &messages[i]
		if r := h.Replica(m.partition); r != nil && (m.kind == kindAppend || m.kind == kindShownAppend || m.kind == kindAck || m.kind == kindUnreadyAck) {
			replicas = append(replicas, r)
		}
	}
	PrefetchForLogging(replicas)
}

// prefetchSynced fetches the first few replicas that a sync has just served, and returns how many waits that covers.
func (h *Host) prefetchSynced() (covered int) {
	replicas := make([]*Replica, 0, prefetchBatch)
	for waits := h.syncing.Items(); covered < min(len(waits), prefetchBatch) && waits[covered].mark <= h.synced; covered++ {
		if r := waits[covered].replica; r != nil {
			replicas = append(replicas, r)
		}
	}
	PrefetchForLogging(replicas)
	return covered
}

// PrefetchForReading fetches what a read needs of some replicas. It takes them all through each level of their pointers
// together.
func PrefetchForReading(replicas []*Replica) {
	for _, r := range replicas {
		prefetch.Value(r)
	}
	for _, r := range replicas {
		prefetch.Value(r.config)
		prefetch.Slice(r.history.Ends)
		if r.lead != nil {
			prefetch.Value(r.lead)
		}
	}
}

// PrefetchForLogging also fetches what entries pass through.
func PrefetchForLogging(replicas []*Replica) {
	PrefetchForReading(replicas)
	for _, r := range replicas {
		r.tail.Prefetch()
		for _, f := range r.followers() {
			prefetch.Value(f)
		}
	}
	for _, r := range replicas {
		for _, f := range r.followers() {
			f.unacked.Prefetch()
		}
	}
}

func (r *Replica) followers() []*follower {
	if r.lead == nil {
		return nil
	}
	return r.lead.followers
}
