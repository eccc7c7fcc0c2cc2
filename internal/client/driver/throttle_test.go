package driver

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestThrottleFollowsTheSpeedOfSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &throttle{limit: firstPermits, cutAt: now(), slowUntil: now()} // the fake clock is behind the process's start
		started, refused := make(chan *permit, 5000), make(chan *permit, 5000)
		for range cap(started) {
			s := &permit{deadline: now() + 10*longestPermit}
			s.start = func(inTime bool) { map[bool]chan *permit{true: started, false: refused}[inTime] <- s }
			gate.enter(s)
		}
		serveAll := func(took time.Duration) {
			began := now()
			time.Sleep(took)
			for range len(started) {
				s := <-started
				gate.noteStep(s, began, now())
				gate.leave(s, true)
			}
		}
		expect := func(when string, want int) {
			t.Helper()
			if synctest.Wait(); len(started) != want {
				t.Fatalf("%s, %d blocks are under way; want %d", when, len(started), want)
			}
		}
		expect("at first", firstPermits)
		for range 3 {
			serveAll(time.Millisecond)
		}
		expect("after fast steps", 8*firstPermits)
		serveAll(2*slowStep + 2*time.Millisecond)
		expect("after slow ones", 2*firstPermits)
		time.Sleep(3 * longestPermit)
		expect("while steps count as slow", 2*firstPermits)
		time.Sleep(longestPermit)
		if synctest.Wait(); len(started) < 4*firstPermits || len(refused) > 0 {
			t.Fatalf("behind blocks that are stuck, %d have started and %d were refused", len(started), len(refused))
		}
		time.Sleep(10 * longestPermit)
		if synctest.Wait(); len(refused) == 0 || len(started)+len(refused) != cap(started)-15*firstPermits {
			t.Errorf("after the deadline, %d have started and %d were refused", len(started), len(refused))
		}
	})
}

func TestPlainBlockTimesOutOnlyOnceTheLineStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Second
		c := &Client{options: Options{Timeout: timeout}}
		caller := Caller{client: c}
		caller.turn.Patient = true
		plain, withID := &Transaction{caller: caller}, &Transaction{caller: Caller{client: c}}
		plain.start() // the limit is zero, so it waits
		hasStarted := false
		plain.permit.start = func(inTime bool) { hasStarted = inTime }
		expect := func(when string, want time.Duration) {
			t.Helper()
			if left, other := plain.timeLeft(timeout), withID.timeLeft(timeout); left != want || other != 0 {
				t.Errorf("%s it has %v left, and one with an ID %v; want %v and none", when, left, other, want)
			}
		}
		time.Sleep(10 * timeout)
		c.throttle.end(new(permit), false)
		expect("behind blocks that fail", 0)
		c.throttle.end(new(permit), true)
		expect("behind one that is served", timeout)

		c.throttle.limit = 1
		if c.throttle.admit(); !hasStarted {
			t.Error("it was refused at its turn")
		}
		time.Sleep(timeout / 4)
		c.throttle.end(new(permit), true)
		expect("once it has started", 3*timeout/4)
	})
}

func TestGatewaysBlocksDoNotTakeTurnsBehindSlowCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &throttle{limit: leastPermits, slowUntil: now() + time.Hour}
		started := make(chan *permit, 8)
		for range cap(started) {
			s := &permit{deadline: now() + time.Second, isShared: true}
			s.start = func(bool) { started <- s }
			gate.enter(s)
			defer gate.leave(s, false)
		}
		if time.Sleep(8 * longestPermit); len(started) != cap(started) {
			t.Errorf("%d blocks of %d have started", len(started), cap(started))
		}
	})
}

func TestSlowStepLeavesAGatewayRoomForSeveralMatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for isOpen, want := range map[bool]int{true: leastOfLoop, false: leastPermits} {
			gate := &throttle{limit: leastOpenPermits, fastest: time.Millisecond, cutAt: now(), matchesUntil: now()}
			s := &permit{deadline: now() + time.Hour, isOpen: isOpen, isShared: true, start: func(bool) {}}
			gate.enter(s)
			if gate.noteStep(s, now(), now()+time.Second); gate.limit != want {
				t.Errorf("with open shares: %t; the limit is %d, want %d", isOpen, gate.limit, want)
			}
			gate.leave(s, false)
		}
	})
}

func TestSlowStepDoesNotMakeAGoClientsMatchesTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &throttle{limit: leastOpenPermits, fastest: time.Millisecond, cutAt: now(), matchesUntil: now()}
		s := &permit{deadline: now() + time.Hour, isOpen: true, start: func(bool) {}}
		gate.enter(s)
		defer gate.leave(s, false)
		if gate.noteStep(s, now(), now()+time.Second); gate.limit != leastOfLoop {
			t.Errorf("the limit is %d, want %d", gate.limit, leastOfLoop)
		}
	})
}

func TestOpenBlocksKeepTheirPermitsWhileSuchBlocksAreServedSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &throttle{limit: leastOpenPermits, cutAt: now(), slowUntil: now()}
		var underWay atomic.Int32
		for range 1000 {
			s := &permit{deadline: now() + time.Hour, isOpen: true}
			s.start = func(bool) {
				underWay.Add(1)
				time.AfterFunc(5*longestPermit/2+time.Duration(underWay.Load())*longestPermit/8, func() {
					underWay.Add(-1)
					gate.end(s, true)
				})
			}
			gate.enter(s)
		}
		if time.Sleep(50 * longestPermit); underWay.Load() > 2*leastOpenPermits {
			t.Errorf("%d blocks are under way, with a limit of %d", underWay.Load(), leastOpenPermits)
		}
		time.Sleep(time.Hour)
	})
}

// Their steps are fast, and the rest of their time goes in waiting for each other.
func TestThrottleAdmitsFewerOpenBlocksWhileThoseAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &throttle{limit: 4 * leastOpenPermits, cutAt: now(), slowUntil: now()}
		started := make(chan *permit, 1000)
		for range cap(started) {
			s := &permit{deadline: now() + time.Hour, isOpen: true}
			s.start = func(bool) { started <- s }
			gate.enter(s)
		}
		for _, round := range []struct {
			took time.Duration
			want int
		}{{slowBlock + time.Millisecond, leastOpenPermits}, {slowBlock / 2, 2 * leastOpenPermits}} {
			time.Sleep(round.took)
			for range len(started) {
				gate.leave(<-started, true)
			}
			if len(started) != round.want {
				t.Fatalf("after blocks of %v, %d are under way; want %d", round.took, len(started), round.want)
			}
		}
	})
}
