package gateway

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
)

const offerTime = 3 * time.Second

// offer has senders take turns to send to one slot for offerTime, in simulation, of which
// 20 requests a millisecond are served. It returns how many were refused.
func offer(a *admission, senders, perMillisecond int) (refused int) {
	for sent, now := 0, time.Duration(0); now < offerTime; now += time.Millisecond {
		for range perMillisecond {
			sent++
			if a.isFull(now, 1, true, false) {
				refused++
			} else {
				a.add(now, new(conn.Call), uint64(sent%senders), 1)
			}
		}
		for range min(20, a.underWay) {
			a.remove(a.oldest, true)
		}
	}
	return refused
}

func TestTheGatewayShedsOnlyTheSlotThatACrowdOverloads(t *testing.T) {
	if refused := offer(newAdmission(), 2, 40); refused > 0 {
		t.Errorf("two bulk jobs had %d requests refused", refused)
	}
	a := newAdmission()
	if refused := offer(a, 1000, 100); refused == 0 || a.underWay > 4000 || a.isFull(offerTime, 2, true, false) {
		t.Errorf("%d were refused, %d are under way, and another slot is full: %v", refused, a.underWay, a.isFull(offerTime, 2, true, false))
	}
}

func TestTheGatewayShedsReadsFirstAndThenWhatIsStale(t *testing.T) {
	calm, crowded := newAdmission(), newAdmission()
	offer(calm, 2, 40)
	offer(crowded, 1000, 100)
	for a, isOverloaded := range map[*admission]bool{calm: false, crowded: true} {
		for a.isFull(offerTime, 1, true, false) {
			a.remove(a.oldest, true)
		}
		if a.isFull(offerTime, 1, false, false) != isOverloaded {
			t.Errorf("overloaded: %v; with room for a write, it has room for a read: %v", isOverloaded, isOverloaded)
		}
		old := offerTime - 2*staleAfter
		hot, other, fresh := a.add(old, new(conn.Call), 0, 1), a.add(old, new(conn.Call), 0, 2), a.add(offerTime, new(conn.Call), 0, 1)
		if hot.IsStale(offerTime) != isOverloaded || other.IsStale(offerTime) || fresh.IsStale(offerTime) {
			t.Errorf("overloaded: %v; it takes the wrong requests for stale", isOverloaded)
		}
	}
}

func TestTheGatewayShedsOnceANodeHas(t *testing.T) {
	a := newAdmission()
	a.nodeRefused.Store(true)
	if refused := offer(a, 2, 40); refused == 0 || a.underWay > 4000 {
		t.Errorf("%d were refused, and %d are under way", refused, a.underWay)
	}
}

func TestTheGatewayStaysBoundedWhileACrowdRests(t *testing.T) {
	a := newAdmission()
	for !a.isFull(0, 1, true, true) && a.underWay <= 2*leastUnderWay {
		a.add(0, new(conn.Call), 0, 1)
	}
	if a.underWay > 2*leastUnderWay {
		t.Errorf("%d requests are under way", a.underWay)
	}
}

func TestTheGatewayIsWaryAfterAnOverload(t *testing.T) {
	const flood = 50_000
	for pause, wantAll := range map[time.Duration]bool{5 * time.Second: false, 2 * waryTime: true} {
		a := newAdmission()
		offer(a, 1000, 100)
		now := offerTime + pause
		for a.underWay < flood && !a.isFull(now, 1, true, false) {
			a.add(now, new(conn.Call), 0, 1)
		}
		if a.underWay == flood != wantAll {
			t.Errorf("%v after an overload, %d requests got under way at once", pause, a.underWay)
		}
	}
}
