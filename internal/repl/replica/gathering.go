package replica

import (
	"slices"
	"time"

	"lanternfall.example/tallow/internal/proto/call"
)

// The waiters of the last primary come to the next one by one, each as its gateway hears of the change, and nobody knows
// how many there are. So a new primary first only gathers blocking pops, and then serves them by their ages.

// gatheringTime is twice what the news of a failover takes to reach a gateway.
const gatheringTime = 600 * time.Millisecond

// gathersWaiters is false for a partition's first primary, which has no predecessor.
func (a *admission) gathersWaiters() bool {
	l := a.replica.lead
	return l != nil && l.marker > 1 && (l.servesSince == 0 || a.replica.host.now-l.servesSince < gatheringTime)
}

func (a *admission) hasGathered() bool { return a.waiters != nil && len(a.waiters.gathered) > 0 }

func (a *admission) mustGather(request *call.Request) bool {
	if !mayWait(request) || !a.gathersWaiters() && !a.hasGathered() {
		return false
	}
	w, isListed := request.Wait.Waiter.(*waiter)
	return !isListed || !w.isSummoned
}

// summonGathered precedes a write that can't wait, and may remove elements. Those who have come for them already go first.
func (a *admission) summonGathered(p *pending) {
	if !a.hasGathered() || !p.Write || mayWait(p.Request) || !isCommand(p.Call) || p.Call.MayGrow && !p.Takes {
		return
	}
	for key := range p.Call.Keys() {
		l := a.waiters.lines[string(key)]
		if l == nil {
			continue
		}
		for _, w := range slices.Clone(l.waiters) {
			if w.Request == p.Request {
				break
			}
			if w.isGathered && !w.isSummoned {
				w.isSummoned = true
				a.wake(w, a.lastPush > a.replica.applied)
			}
		}
	}
}

func (a *admission) gather(request *call.Request) {
	if w := a.park(request); !w.isGathered {
		w.isGathered, a.waiters.gathered = true, append(a.waiters.gathered, w)
	}
	a.replica.touch()
	a.replica.watch()
}

// tickGathered reports whether any are left.
func (a *admission) tickGathered() bool {
	ws := a.waiters
	if len(ws.gathered) > 0 && !a.gathersWaiters() {
		slices.SortFunc(ws.gathered, bySeniority)
		for _, w := range ws.gathered {
			w.isGathered = false
			w.Review()
		}
		ws.gathered = nil
		a.serveWaiters()
	}
	return len(ws.gathered) > 0
}
