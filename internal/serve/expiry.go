package serve

import (
	"iter"
	"slices"
	"time"

	"lanternfall.example/tallow/internal/base/fifo"
	"lanternfall.example/tallow/internal/proto/call"
)

// This file ends requests that have waited too long: by the Host's own limit, Tuning.Hold, or because their submitter
// has expired them. [call.Request.Expire] has the rules for the latter.

const (
	// briefWait is longer than a request usually waits for its turn.
	briefWait = 100 * time.Millisecond
	// commitWait is how long a logged write may wait for its commit, even if it expires at once. It must end before the half
	// second after which Jedis resends.
	commitWait = 350 * time.Millisecond
	// stillQueue is how long a queue must have served nobody to count as standing still.
	stillQueue = 500 * time.Millisecond
)

// endExpired ends the expired requests that wait for a commit or a confirmation.
func (in *inflight) endExpired(inOutage bool) {
	r := in.replica
	if applied := r.Applied(); applied != in.applied {
		in.applied, in.appliedAt = applied, r.host.now
	}
	logMoves := !inOutage && in.appliedAt != 0 && r.host.now-in.appliedAt < stillQueue
	isExpired := func(p pending) bool { return p.HasExpired() && (!logMoves || !p.Logged) }
	if (logMoves || !slices.ContainsFunc(in.writes.Items(), isExpired)) && !slices.ContainsFunc(in.reads.Items(), isExpired) {
		return
	}
	isAwaited := func(p pending) bool {
		return p.Takes && (!p.Impatient.Load() || p.at.Seq <= r.Commit() || !inOutage || r.host.isPatient(p))
	}
	in.giveUpWhere(isAwaited, func(p pending) bool {
		justLogged := p.Write && !inOutage && r.host.now-p.started < commitWait
		return isExpired(p) && !justLogged
	})
}

// endExpiredInRuns ends a gateway's expired requests that are held behind those of its other clients. The first of a flow is left to endHeld.
func (a *admission) endExpiredInRuns(flows iter.Seq[*flow], end func(*call.Request)) {
	r := a.replica
	for f := range flows {
		requests := f.requests.Items()
		if first := &requests[0]; r.host.now-first.arrived < briefWait || !first.InRuns || !first.ConnMayHaveExpired() {
			continue // a look at each request in each tick would slow the core by more, the longer its backlog
		}
		kept := 1
		for _, p := range requests[1:] {
			if p.HasExpired() {
				end(p.Request)
				continue
			}
			requests[kept] = p
			kept++
		}
		if ended := len(requests) - kept; ended > 0 {
			f.requests.Truncate(kept)
			f.prepared = 0
			a.countHeld(f, -ended)
		}
	}
}

// expire ends the started requests that arrived by the given time.
func (in *inflight) expire(by time.Duration) {
	var ended []pending
	for _, q := range [...]*fifo.Queue[pending]{&in.reads, &in.writes} {
		for q.Len() > 0 && q.Front().arrived <= by {
			ended = append(ended, q.Pop())
		}
	}
	if len(ended) > 0 {
		in.giveUp(ended...)
	}
}

// expireOverdue is expire for a partition that goes on working. It spares a committed write that takes data, such as a
// pop, together with its pipeline. Those only wait to be applied, and UNKNOWN would lose what they remove.
//
// Tallow's own client keeps time by itself, and cancels a write when that is up. While a quorum works, such a write gets
// its full time from when it was logged. While none does, it ends as soon as it is cancelled.
func (in *inflight) expireOverdue(by time.Duration) {
	r := in.replica
	switch {
	case !r.Serving() && slices.ContainsFunc(in.writes.Items(), r.host.isPatient):
		in.giveUpWhere(r.host.isPatient, func(p pending) bool { return p.arrived <= by })
		return
	case in.writes.Len() == 0 || !r.Serving() || in.writes.Front().arrived > by && r.HasWorkingQuorum():
		in.expire(by)
		return
	}
	mayCommit := r.HasWorkingQuorum()
	isLate := func(p pending) bool {
		switch {
		case !p.Write || !p.InRuns:
			return p.arrived <= by
		case mayCommit:
			return p.started <= by
		}
		return p.arrived <= by || p.Abandoned.Load()
	}
	willDeliver := func(p pending) bool {
		return r.host.isPatient(p) || p.Takes && p.at.Seq <= r.Commit() && (p.InRuns || !p.Abandoned.Load())
	}
	in.giveUpWhere(willDeliver, isLate)
}

// giveUpWhere gives up the started requests that are late. It spares a write that will deliver what it takes, and the rest of that one's pipeline.
func (in *inflight) giveUpWhere(willDeliver, isLate func(pending) bool) {
	pipelines := map[uint64]bool{}
	for _, p := range in.writes.Items() {
		pipelines[p.Conn] = pipelines[p.Conn] || willDeliver(p) && !p.InRuns
	}
	var ended []pending
	for _, q := range [...]*fifo.Queue[pending]{&in.reads, &in.writes} {
		q.Truncate(len(slices.DeleteFunc(q.Items(), func(p pending) bool {
			overdue := isLate(p) && !willDeliver(p) && !pipelines[p.Conn]
			if overdue {
				ended = append(ended, p)
			}
			return overdue
		})))
	}
	if len(ended) > 0 {
		in.giveUp(ended...)
	}
}
