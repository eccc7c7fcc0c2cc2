package replica

import "time"

const leaseLength = time.Second

// holdsLease reports whether a primary has lately heard the controllers, or hears its whole set.
func (r *replica) holdsLease() bool {
	h := r.host
	return h.now-time.Duration(h.reportEchoed)*time.Millisecond < leaseLength ||
		!r.lead.hasFollowers(1, func(f *follower) bool { return f.peer.silent })
}
