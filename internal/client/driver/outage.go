package driver

import (
	"cmp"
	"slices"
	"time"
)

// If every queue retried by itself, the traffic of a long outage would grow with its backlog, and could fill
// the links that a failover needs. So those queues wait here, and a scout finds out for them: one queue, which sends
// one request. A client sends scouts at a fixed pace, and others only for a new request, a new route or a success.

const (
	// longOutage is how long a queue retries by itself.
	longOutage = time.Second
	// Paced scouts are this share of the youngest outage's age apart, and longestRest at most.
	scoutsPerAge = 128
	// scoutsPerRecovery follow each partition that is served again, since others may have come back with it.
	scoutsPerRecovery = 4
)

// outages has the partitions that have long served nothing. It is guarded by Client.mu.
type outages struct {
	byPartition map[int]*outage // the timer runs while there are any
	timer       *time.Timer
	earned      int // scouts that need not wait for the pace
}

type outage struct {
	waiting        []*partitionQueue // they rest, and some may have been retired since
	began, triedAt instant
	primary        string // by the routes, when it was last tried
}

// joinOutage has a drained queue wait for a scout's success, if its partition has been out for long.
func (q *partitionQueue) joinOutage(now instant) (joined bool) {
	router := &q.client.router
	all := &router.outages
	o := all.byPartition[q.partition]
	if !q.unavailable || q.served || o == nil && now-q.firstSetback < longOutage {
		return false
	}
	if all.byPartition == nil {
		all.byPartition = make(map[int]*outage)
		all.timer = q.client.after(jitter(longestRest), router.sendScouts)
	}
	if o == nil {
		o = &outage{began: q.firstSetback, primary: router.routes.replicas(q.partition)[0]}
		all.byPartition[q.partition] = o
	}
	o.waiting, o.triedAt = append(o.waiting, q), now
	return true
}

// sendScouts tries the partitions that have a new route, and those that have waited longest for their age.
// So partitions that stay down can't keep the scouts from one that has only just failed.
func (r *router) sendScouts() {
	all, now := &r.outages, now()
	pause := longestRest
	var rerouted, due []*outage
	for partition, o := range all.byPartition {
		o.waiting = slices.DeleteFunc(o.waiting, func(q *partitionQueue) bool { return q.requests.head == nil })
		switch primary := r.routes.replicas(partition)[0]; {
		case len(o.waiting) == 0:
			delete(all.byPartition, partition)
			continue
		case primary != o.primary:
			o.primary, rerouted = primary, append(rerouted, o)
		case o.isDue(now):
			due = append(due, o)
		}
		pause = min(pause, (now-o.began)/scoutsPerAge)
	}
	slices.SortFunc(due, func(a, b *outage) int { return cmp.Compare(b.neglect(now), a.neglect(now)) })
	due, all.earned = due[:min(len(due), 1+all.earned)], 0
	if len(all.byPartition) == 0 {
		all.timer.Stop()
		all.byPartition = nil
		return
	}
	all.timer.Reset(jitter(pause))
	for _, o := range slices.Concat(rerouted, due) {
		o.sendScout(0, now)
	}
}

func (o *outage) isDue(now instant) bool { return now-o.triedAt >= longestRest/2 }

func (o *outage) neglect(now instant) float64 { return float64(now-o.triedAt) / float64(now-o.began) }

func (o *outage) sendScout(index int, now instant) {
	q := o.waiting[index]
	o.waiting, o.triedAt = slices.Delete(o.waiting, index, index+1), now
	q.isScout = true
	q.restart(now)
}

// scoutForNewRequest takes the place of advance, if the queue waits here and may try again.
func (q *partitionQueue) scoutForNewRequest(now instant) (sent bool) {
	o := q.client.router.outages.byPartition[q.partition]
	if o == nil || !o.isDue(now) {
		return false
	}
	index := slices.Index(o.waiting, q)
	if index >= 0 {
		o.sendScout(index, now)
	}
	return index >= 0
}

// noteServed ends the outage of the queue's partition. Those that wait go on a moment later, since the caller is changing a queue.
func (q *partitionQueue) noteServed() {
	all, wasScout := &q.client.router.outages, q.isScout
	q.served, q.isScout = true, false
	if all.byPartition == nil {
		return
	}
	o := all.byPartition[q.partition]
	if o != nil {
		delete(all.byPartition, q.partition)
		q.client.after(0, o.end)
	}
	if o != nil || wasScout {
		all.earned += scoutsPerRecovery
		all.timer.Reset(0)
	}
}

func (o *outage) end() {
	for _, q := range o.waiting {
		q.wake()
	}
}
