package serve

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
)

// The waiters of the last primary come to the next one by one, each as its gateway hears of the change, and nobody knows
// how many there are. So a new primary first only gathers blocking pops, and then serves them by their ages.
// Any primary does so with waiters that come back to an element, as after their gateway was cut off.

// gatheringTime is twice what the news of a failover takes to reach a gateway.
const gatheringTime = 600 * time.Millisecond

// desertingPause is a pause of this process after which gateways may have taken their waiters away.
const desertingPause = time.Second

// returningAge tells a later round of a client of release 0.3 from its first.
const returningAge = 50 * time.Millisecond

// latestTakeover returns when the replica last began to serve, after a change of primary, an outage or a pause.
func (r *partition) latestTakeover() (at time.Duration, hasOne bool) {
	switch l, h := r.lead, r.host; {
	case l == nil || r.Marker() <= 1 && !l.hasDismissed:
		return h.resumedAt, h.resumedAt != 0
	case l.servesSince == 0:
		return h.now, true
	default:
		return max(l.servesSince, h.resumedAt), true
	}
}

func (r *partition) hasJustTakenOver(within time.Duration) bool {
	at, hasOne := r.latestTakeover()
	return hasOne && r.host.now-at < within
}

func (a *admission) hasGathered() bool { return a.waiters != nil && len(a.waiters.gathered) > 0 }

func (a *admission) mustGather(request *call.Request, mayFindSome bool) bool {
	if !mayWait(request) {
		return false
	}
	w, isListed := request.Wait.Waiter.(*waiter)
	if isListed && (w.isGathered || w.isSummoned) {
		return !w.isSummoned
	}
	return a.replica.hasJustTakenOver(gatheringTime) || mayFindSome && isReturning(request)
}

func isReturning(request *call.Request) bool {
	wait := request.Wait
	return wait.Waiter == nil && wait.Mode == call.WaitOneRound && (wait.Since != 0 || wait.Age >= returningAge)
}

// beginningOf converts every wait by the same offset, unless the cluster's time has moved, so that their order is exact.
func (h *Host) beginningOf(wait *call.Wait) time.Duration {
	if wait.Since == 0 {
		return h.now - wait.Age
	}
	if offset := time.Duration(h.Now())*time.Millisecond - h.now; (offset - h.waitersOffset).Abs() > time.Second {
		h.waitersOffset = offset
	}
	return min(wait.Since-h.waitersOffset, h.now)
}

// summonGathered precedes a write that is not gathered itself, and may remove elements. Those who have come for them already go first.
func (a *admission) summonGathered(p *pending) {
	if !a.hasGathered() || !p.Write || a.mustGather(p.Request, true) || !isCommand(p.Call) {
		return
	}
	for l := range a.waiters.threatenedBy(p.Call) {
		for _, w := range slices.Clone(l.waiters) {
			if w.Request == p.Request {
				break
			}
			if w.isGathered && !w.isSummoned {
				w.isSummoned = true
				a.wake(a.lastPush > a.replica.Applied(), w)
			}
		}
	}
}

func (a *admission) gather(request *call.Request) {
	r, w := a.replica, a.park(request)
	if !a.hasGathered() {
		a.waiters.gatheredUntil = r.host.now + gatheringTime
		if r.hasJustTakenOver(gatheringTime) && r.lead.servesSince != 0 {
			a.waiters.gatheredUntil = max(r.lead.servesSince, r.host.resumedAt) + gatheringTime
		}
	}
	if !w.isGathered {
		w.isGathered, a.waiters.gathered = true, append(a.waiters.gathered, w)
	}
	r.Watch()
}

// tickGathered reports whether any are left.
func (a *admission) tickGathered() bool {
	ws := a.waiters
	if len(ws.gathered) > 0 && a.replica.host.now >= ws.gatheredUntil {
		slices.SortFunc(ws.gathered, bySeniority)
		for _, w := range ws.gathered {
			w.isGathered, w.isSummoned = false, true
			w.Review()
		}
		ws.gathered = nil
		a.serveWaiters()
	}
	return len(ws.gathered) > 0
}
