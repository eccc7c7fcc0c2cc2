package driver

import (
	"cmp"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

// This is a circuit breaker. If every queue retried by itself, the traffic of a long outage would grow with its backlog, and could
// fill the links that a failover needs. So those queues wait here, and a canary finds out for them: one queue, which sends
// one request. A client sends canaries at a fixed pace, and others only for a new request, a new route or a success.
// Thousands of clients may still fill a link between them, so a node whose link is slow gets fewer.

const (
	// longOutage is how long a queue retries by itself.
	longOutage = time.Second
	// Paced canaries are this share of the youngest outage's age apart, and longestRest at most.
	canariesPerAge = 128
	// canariesPerRecovery follow each partition that is served again, since others may have come back with it. On a slow link one does.
	canariesPerRecovery = 4
	// A link is slow if a PING beside a canary takes slowLink. The next canary then waits for restPerDelay times the excess.
	slowLink, restPerDelay, longestLinkRest = 20 * time.Millisecond, 16, 4 * time.Second
)

// outages has the partitions that have long served nothing. It is guarded by Client.mu.
type outages struct {
	byPartition map[int]*outage // the timer runs while there are any
	timer       *time.Timer
	earned      int // canaries that need not wait for the pace
}

type outage struct {
	partition      int
	waiting        []*partitionQueue // they rest, and some may have been retired since
	began, triedAt instant
	primary        string // by the routes, when it was last tried
}

// A linkDelay times one connection. A canary's own reply can't, since its node may hold that.
type linkDelay struct {
	pingedAt  instant // zero unless a PING is unanswered
	restUntil instant
	excess    time.Duration // of the last PING over slowLink
}

func (d *linkDelay) takesCanary(now instant) bool {
	isOverdue := d.pingedAt != 0 && (d.excess > 0 || now-d.pingedAt >= slowLink)
	return now >= d.restUntil && !isOverdue
}

func (c *conn) measureDelay(began instant) {
	if c.delay.pingedAt != 0 {
		return
	}
	c.delay.pingedAt = began
	c.ask(resp.AppendCommand(nil, "PING"), func(Reply, error) {
		excess := max(now()-began-slowLink, 0)
		lasting := min(excess, c.delay.excess) // one slow reply may only show that the node was paused
		c.delay = linkDelay{restUntil: now() + jitter(min(restPerDelay*lasting, longestLinkRest)), excess: excess}
	})
}

// isResting reports whether a connection, which may be nil, is to be spared the client's own questions.
func (c *conn) isResting() bool {
	return c != nil && now() < min(c.delay.restUntil, c.heard+c.client.options.patience()/3)
}

func (r *router) linkTakesCanary(partition int, now instant) bool {
	c := r.client.conns[r.primary(partition)]
	return c == nil || c.delay.takesCanary(now)
}

// joinOutage has a drained queue wait for a canary's success, if its partition has been out for long or canaries have found its link slow.
func (q *partitionQueue) joinOutage(now instant) (joined bool) {
	router := &q.client.router
	all := &router.outages
	o := all.byPartition[q.partition]
	isFresh := o == nil && now-q.firstFailure < longOutage
	if !q.round.unavailable || q.round.served || isFresh && router.linkTakesCanary(q.partition, now) {
		return false
	}
	if all.byPartition == nil {
		all.byPartition = make(map[int]*outage)
		all.timer = q.client.after(jitter(longestRest), router.sendCanaries)
	}
	if o == nil {
		o = &outage{partition: q.partition, began: q.firstFailure, primary: router.routes.replicas(q.partition)[0]}
		all.byPartition[q.partition] = o
	}
	o.waiting, o.triedAt = append(o.waiting, q), now
	return true
}

// sendCanaries tries the partitions that have a new route, and those that have waited longest for their age.
// So partitions that stay down can't keep the canaries from one that has only just failed.
func (r *router) sendCanaries() {
	all, now := &r.outages, now()
	pause := longestRest
	var rerouted, due []*outage
	for partition, o := range all.byPartition {
		o.waiting = slices.DeleteFunc(o.waiting, func(q *partitionQueue) bool { return q.requests.head == nil })
		switch {
		case len(o.waiting) == 0:
			delete(all.byPartition, partition)
			continue
		case r.routes.replicas(partition)[0] != o.primary:
			rerouted = append(rerouted, o)
		case o.isDue(now):
			due = append(due, o)
		}
		pause = min(pause, max(now-o.began, longOutage)/canariesPerAge)
	}
	slices.SortFunc(due, func(a, b *outage) int { return cmp.Compare(b.neglect(now), a.neglect(now)) })
	earned := min(len(due), all.earned)
	all.earned = 0
	if len(all.byPartition) == 0 {
		all.timer.Stop()
		all.byPartition = nil
		return
	}
	all.timer.Reset(jitter(pause))
	hasOpenLink := func(o *outage) bool { return r.linkTakesCanary(o.partition, now) }
	for _, o := range rerouted {
		if hasOpenLink(o) {
			o.sendCanary(0, now)
		}
	}
	if paced := slices.IndexFunc(due[earned:], hasOpenLink); paced >= 0 {
		due[earned+paced].sendCanary(0, now)
	}
	for _, o := range due[:earned] {
		o.sendCanary(0, now)
	}
}

func (o *outage) isDue(now instant) bool { return now-o.triedAt >= longestRest/2 }

func (o *outage) neglect(now instant) float64 { return float64(now-o.triedAt) / float64(now-o.began) }

func (o *outage) sendCanary(index int, now instant) {
	q := o.waiting[index]
	o.waiting, o.triedAt = slices.Delete(o.waiting, index, index+1), now
	c := q.client
	o.primary = c.router.routes.replicas(o.partition)[0]
	c.connTo(c.router.primary(o.partition)).measureDelay(now)
	q.isCanary = true
	q.restart(now)
}

// canaryForNewRequest takes the place of advance, if the queue waits here and may try again.
func (q *partitionQueue) canaryForNewRequest(now instant) (sent bool) {
	o := q.client.router.outages.byPartition[q.partition]
	if o == nil || !o.isDue(now) || !q.client.router.linkTakesCanary(q.partition, now) {
		return false
	}
	index := slices.Index(o.waiting, q)
	if index >= 0 {
		o.sendCanary(index, now)
	}
	return index >= 0
}

// noteServed ends the outage of the queue's partition. Those that wait go on a moment later, since the caller is changing a queue.
func (q *partitionQueue) noteServed() {
	all, wasCanary := &q.client.router.outages, q.isCanary
	q.round.served, q.isCanary = true, false
	if all.byPartition == nil {
		return
	}
	o := all.byPartition[q.partition]
	if o != nil {
		delete(all.byPartition, q.partition)
		q.client.after(0, o.end)
	}
	switch {
	case o == nil && !wasCanary:
		return
	case q.conn.delay.excess > 0:
		all.earned++
	default:
		all.earned += canariesPerRecovery
	}
	all.timer.Reset(0)
}

func (o *outage) end() {
	for _, q := range o.waiting {
		q.wake()
	}
}
