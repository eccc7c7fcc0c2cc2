package serve

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
)

// This file ends the requests that their submitter has expired. [call.Expiry] has the rules.

const (
	// briefWait is longer than a request usually waits for its turn.
	briefWait = 100 * time.Millisecond
	// commitWait is what a write is left from its logging, even if it expires at once. Jedis resends half a second after the expiry.
	commitWait = 350 * time.Millisecond
)

// endExpired ends the expired requests that wait for a commit or a confirmation.
func (in *inflight) endExpired(inOutage bool) {
	r := in.replica
	isExpired := func(p pending) bool { return p.HasExpired(inOutage, false) }
	if !slices.ContainsFunc(in.writes.Items(), isExpired) && !slices.ContainsFunc(in.reads.Items(), isExpired) {
		return
	}
	isAwaited := func(p pending) bool { return p.Takes && (!p.Impatient.Load() || p.at.Seq <= r.Commit() || !inOutage) }
	in.giveUpWhere(isAwaited, func(p pending) bool {
		justLogged := p.Write && !inOutage && r.host.now-p.started < commitWait
		return isExpired(p) && !justLogged
	})
}

// endExpiredInRuns ends a gateway's expired requests that are held behind those of its other clients. The first of a flow is left to endHeld.
func (a *admission) endExpiredInRuns(end func(*call.Request)) {
	r := a.replica
	for f := range a.held.all {
		requests := f.requests.Items()
		if first := &requests[0]; r.host.now-first.arrived < briefWait || !first.InRuns || !first.ConnMayHaveExpired() {
			continue // a look at each request in each tick would slow the core by more, the longer its backlog
		}
		kept := 1
		for _, p := range requests[1:] {
			if p.Expiry() == call.Expired {
				end(p.Request)
				continue
			}
			requests[kept] = p
			kept++
		}
		if ended := len(requests) - kept; ended > 0 {
			f.requests.Truncate(kept)
			f.prepared = 0
			a.held.count -= ended
			r.host.held -= ended
		}
	}
}
