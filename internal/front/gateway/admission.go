package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/base/overload"
	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// When the gateway is itself the bottleneck, or hides its clients' number, the nodes see no overload. So
// it watches its own requests under way, and during an overload refuses those beyond what returns soon.

const (
	// The requests under way may be this many times the gauge's room, which covers a queue at a node and the round trip.
	roomsUnderWay = 3
	// leastUnderWay keeps slow answers from shrinking that to nothing.
	leastUnderWay = 256
	// For waryTime after an overload they may be about a second's work. Otherwise a crowd with deep pipelines
	// would fill the buffers whenever the gauge lapses, and its writes would time out in doubt.
	waryTime, waryRooms, leastWary = 30 * time.Second, 40, 4096
	// Reads that are relayed get only this part of the room, so that updates go first.
	readsDivisor = 2
	// staleAfter is how long a request may have waited behind its connection's earlier ones, and still be sent in an overload.
	staleAfter = 5 * overload.UsualWait
)

// An admission follows the requests of one shard.
type admission struct {
	// wary says whether the last tick came before waryUntil.
	wary atomic.Bool
	// nodeRefused is set when a node does. One of many gateways has too few clients to recognise an overload by itself.
	nodeRefused atomic.Bool

	mutex               sync.Mutex
	gauge               overload.Gauge
	tickedAt, waryUntil time.Duration
	// oldest and newest end the list of the requests under way.
	oldest, newest *relay
	// spare starts a list of relays to use again. The buffers for clients bound how many there can be.
	spare     *relay
	underWay  int
	bySlot    [clustermap.SlotCount]int32
	busySlots int
}

func newAdmission() *admission {
	return &admission{gauge: overload.Gauge{Wait: overload.UsualWait}}
}

// isFull reports whether a new request to a slot should be refused. A slot within
// its fair share is not, so one that is hot or stuck costs the others nothing.
// Connections that rest show that an overload goes on, even while their worker refuses enough to keep this queue short.
func (a *admission) isFull(now time.Duration, slot clustermap.Slot, write, crowdRests bool) bool {
	if !crowdRests && !a.wary.Load() {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.tick(now)
	room := max(roomsUnderWay*a.gauge.Room(), leastUnderWay)
	if !crowdRests && !a.gauge.Overloaded(now) {
		room = max(waryRooms*a.gauge.Room(), leastWary)
	}
	if a.underWay > room {
		a.gauge.Prolong(now)
	} else if !write && a.gauge.Overloaded(now) {
		room /= readsDivisor
	}
	return a.underWay > room && int(a.bySlot[slot]) >= room/a.busySlots
}

// IsStale reports whether a request whose turn has come should be refused after all. Seconds of work pile up before an
// overload is recognised, and would otherwise keep all new requests out until they had been served, too late.
func (r *relay) IsStale(now time.Duration) bool {
	a := r.admission
	if now-r.arrived <= staleAfter || !a.wary.Load() {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.gauge.Overloaded(now) && a.bySlot[r.slot] >= int32(leastUnderWay/a.busySlots)
}

func (a *admission) tick(now time.Duration) {
	if now-a.tickedAt >= a.gauge.Wait/2 {
		a.tickedAt = now
		a.gauge.Tick(now, a.underWay, a.haveWaited)
		if a.nodeRefused.Swap(false) {
			a.gauge.Prolong(now)
		}
		if a.gauge.Overloaded(now) {
			a.waryUntil = now + waryTime
		}
		a.wary.Store(now < a.waryUntil)
	}
}

func (a *admission) haveWaited(senders int, long time.Duration) bool {
	const mostScanned = 16 << 10
	seen, long := map[uint64]bool{}, overload.Long(long, a.underWay)
	for r, scanned := a.oldest, 0; r != nil && scanned < mostScanned && len(seen) < senders; r, scanned = r.next, scanned+1 {
		if a.tickedAt-r.arrived > long {
			seen[r.sender] = true
		}
	}
	return len(seen) == senders
}

// add counts a call that has been started, and returns its relay.
func (a *admission) add(now time.Duration, op *conn.Call, sender uint64, slot clustermap.Slot) *relay {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.tick(now)
	r := a.newRelay()
	r.op, r.sender, r.slot, r.arrived = op, sender, slot, now-op.Waited
	r.previous, r.next = a.newest, nil
	if a.newest == nil {
		a.oldest = r
	} else {
		a.newest.next = r
	}
	a.newest = r
	a.underWay++
	if a.bySlot[r.slot] == 0 {
		a.busySlots++
	}
	a.bySlot[r.slot]++
	return r
}

func (a *admission) newRelay() *relay {
	r := a.spare
	if r == nil {
		r = &relay{admission: a}
	}
	a.spare = r.next
	return r
}

func (a *admission) remove(r *relay, served bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if r.previous == nil {
		a.oldest = r.next
	} else {
		r.previous.next = r.next
	}
	if r.next == nil {
		a.newest = r.previous
	} else {
		r.next.previous = r.previous
	}
	a.underWay--
	a.bySlot[r.slot]--
	if a.bySlot[r.slot] == 0 {
		a.busySlots--
	}
	if served {
		a.gauge.Served++
		a.gauge.NoteMove(a.tickedAt - r.arrived)
	}
	r.op, r.previous, r.next, a.spare = nil, nil, a.spare, r
}
