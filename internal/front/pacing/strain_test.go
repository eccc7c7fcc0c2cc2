package pacing

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/base/overload"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// firstRefusal has a worker's sockets wait as given for three seconds, and returns when it was first late, or zero.
func firstRefusal(sockets int, wait func(now time.Duration) time.Duration) time.Duration {
	s := strain{gauge: overload.Gauge{Wait: overload.UsualWait}}
	for now := time.Millisecond; now < 3*time.Second; now += time.Millisecond {
		s.judge(now, transport.Queue{Wait: wait(now), Sockets: sockets}, new(runQueue))
		if s.isLate() {
			return now
		}
	}
	return 0
}

func TestAWorkerRefusesOnlyWhenItFallsBehindACrowd(t *testing.T) {
	growing := func(now time.Duration) time.Duration { return now * 4 / 5 }
	if at := firstRefusal(3000, growing); at == 0 || growing(at) > 600*time.Millisecond {
		t.Errorf("a crowd's growing wait was first refused after %v", at)
	}
	for name, at := range map[string]time.Duration{
		"a few bulk jobs":      firstRefusal(50, growing),
		"a steady crowd":       firstRefusal(3000, func(time.Duration) time.Duration { return 300 * time.Millisecond }),
		"a crowd after a stop": firstRefusal(3000, func(now time.Duration) time.Duration { return max(2*time.Second-5*now, 0) }),
	} {
		if at != 0 {
			t.Errorf("%s was refused after %v", name, at)
		}
	}
}

func TestALateWorkerSparesOtherSlotsIfOneIsHot(t *testing.T) {
	c := &Place{pacer: &Pacer{now: new(time.Duration), strain: strain{refused: mostRefusals}}, unlucky: true}
	for slot := range clustermap.Slot(1000) {
		if !c.IsTooBusyFor(slot) {
			t.Fatalf("slot %d was spared although the load is spread", slot)
		}
	}
	const hot = 7
	for range 1000 {
		c.IsTooBusyFor(hot)
	}
	if !c.IsTooBusyFor(hot) || c.IsTooBusyFor(hot+1) {
		t.Error("the hot slot was spared, or another was not")
	}
}

func TestVisitsThatBeganTogetherAreSpread(t *testing.T) {
	const conns = 1000
	now := time.Second
	w := new(Pacer)
	w.Init(&now, 1, nil)
	visits := 0
	for range conns {
		c := &Place{pacer: w, reader: countedReader{&visits}, refusedAt: time.Hour}
		c.slowTo(resting)
	}
	busiest := 0
	for now < 3*time.Second {
		now, visits = now+visitTick, 0
		for w.restIsOver() {
			w.Turn()
		}
		if now > 2*time.Second {
			busiest = max(busiest, visits)
		}
	}
	if even := int(conns * visitTick / restTime); busiest < even || busiest > 2*even {
		t.Errorf("one tick had %d visits, and an even share is %d", busiest, even)
	}
}

func TestACrowdOnAHotSlotIsQueuedUntilItsSocketsAreEmpty(t *testing.T) {
	const crowd, hot = 1000, 7
	now := time.Second
	w, visits := new(Pacer), 0
	w.Init(&now, 1, nil)
	w.NoteQueue(transport.Queue{Wait: crowdedWait})
	send := func(slot clustermap.Slot) *Place {
		c := &Place{pacer: w, reader: countedReader{&visits}}
		c.IsTooBusyFor(slot)
		return c
	}
	for range crowd {
		send(hot)
	}
	member, bystander := send(hot), send(hot+1)
	if member.pace != queued || bystander.pace != watched {
		t.Fatalf("one of the crowd has pace %d, and a bystander %d", member.pace, bystander.pace)
	}
	for w.AwaitVisits() {
		now, visits = now+time.Millisecond, 0
		w.Turn()
		if visits == 0 || visits > visitsInTurn {
			t.Fatalf("a turn had %d visits", visits)
		}
	}
	if member.pace != watched {
		t.Error("an idle connection is still not watched")
	}
}

type countedReader struct{ visits *int }

func (r countedReader) Visit(int) (started, commands int) {
	*r.visits++
	return 0, 0
}
