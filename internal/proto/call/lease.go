package call

import (
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
)

// LeaseTime is how long after its client was last seen an old plain write may start.
const LeaseTime = 250 * time.Millisecond

// A Lease lets a connection's writes start after their [Request.StartBy]. Whoever has the client's socket cancels the old writes
// of one that has left. But a primary that resumes from a stall would start them before it has heard of that. So it holds them
// until the lease is renewed, which happens only behind those cancels.
type Lease struct {
	// Clock gives all the times, and Ask, if it is set, has the lease renewed soon. Any goroutine may call them.
	Clock func() time.Duration
	Ask   func()

	asOf, until atomic.Int64
	isWanted    atomic.Bool
	// retries belongs to the core.
	retries map[clustermap.PartitionID]func()
}

// Renew says that the writes whose time had ended by asOf may start until some time, unless they have been abandoned.
// If it reports true, Wake must be run on the core.
func (l *Lease) Renew(asOf, until time.Duration) (mustWake bool) {
	l.asOf.Store(int64(asOf))
	l.until.Store(int64(until))
	return l.isWanted.Swap(false)
}

// Wake has the partitions look at the writes that they hold.
func (l *Lease) Wake() {
	for _, retry := range l.retries {
		retry()
	}
	l.retries = nil
}

// MayStart reports whether the request is within its time or its lease. If not, retry is called on the core when that may have changed.
func (request *Request) MayStart(retry func()) bool {
	return request.Lease == nil || !request.Write || request.Lease.covers(request, retry)
}

func (l *Lease) covers(request *Request, retry func()) bool {
	now := l.Clock()
	if now <= request.StartBy || int64(request.StartBy) <= l.asOf.Load() && int64(now) <= l.until.Load() {
		return true
	}
	if l.retries == nil {
		l.retries = map[clustermap.PartitionID]func(){}
	}
	if l.retries[request.Partition] = retry; !l.isWanted.Swap(true) && l.Ask != nil {
		l.Ask()
	}
	return false
}
