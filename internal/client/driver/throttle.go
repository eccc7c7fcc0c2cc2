package driver

import (
	"cmp"
	"math"
	"sync"
	"time"

	"lanternfall.example/tallow/internal/proto/command"
)

// In an overload, blocks across slots hold their locks for longer, collide, and are tried again, which feeds the overload.
// So a client bounds those that it has under way, by how fast nodes answer their steps. The rest wait here, holding nothing.

const (
	leastPermits, firstPermits, mostPermits = 1, 4, 1024
	// A step is slow if it takes slowStep longer than twice the fastest ever.
	slowStep = 40 * time.Millisecond
	// Steps count as slow for four times as long as one has been, up to longestSlowSpell.
	longestSlowSpell = 2 * time.Second
	// A block with open shares is slow if it takes slowBlock longer than twice its three steps could. Others wait for all such blocks
	// that they find at a key, so half are to be quicker, as long as that leaves leastOpenPermits.
	// A gateway has a throttle for each of its loops, which keeps only leastOfLoop.
	slowBlock, leastOpenPermits, leastOfLoop = 50 * time.Millisecond, 16, 4
	// Unless steps are slow, a block that takes longestPermit is waiting for a lock or a primary. It then makes way for others.
	longestPermit = 100 * time.Millisecond
)

// A throttle cuts its limit for a slow step. While the limit is in use, it adds one for each block whose steps were all fast.
type throttle struct {
	mu          sync.Mutex
	limit, held int
	waiting     []*permit
	fastest     time.Duration
	// The limit was last cut at cutAt, from cutFrom blocks under way.
	cutAt, slowUntil instant
	cutFrom          int
	// matchesUntil is a while after the last open block came.
	matchesUntil instant
	// servedAt is when a block was last served.
	servedAt instant
	// slotLines, if set, are shared with other loops, whose older blocks may be all that are served for a while.
	slotLines *slotLines
}

// A permit is one transaction's leave to run, which it waits for, holds, and gives up. The throttle's mutex guards it.
type permit struct {
	// start is told whether the transaction's turn has come before its deadline.
	start    func(inTime bool)
	deadline instant
	// isShared says that it is a gateway's, whose many clients must not be made to take turns by a node that is slow whatever its load.
	isShared bool

	// isOpen says that its block is likely to have open shares.
	isOpen bool
	// onTurn, if set, is called when it has been taken.
	onTurn func()

	// lineMovedAt is the throttle's movedAt as of its turn.
	lineMovedAt instant
	takenAt     instant
	taken, left bool
	hasHadTurn  bool
	wasDelayed  bool // one of its steps has taken half as long as a slow one
	timer       *time.Timer
}

// enter calls the permit's start once, unless it leaves first.
func (t *throttle) enter(s *permit) {
	t.mu.Lock()
	if t.waiting = append(t.waiting, s); s.isOpen {
		t.matchesUntil = now() + longestSlowSpell
	}
	t.mu.Unlock()
	t.admit()
}

func (t *throttle) leave(s *permit, served bool) {
	t.mu.Lock()
	if s.taken {
		s.timer.Stop()
		if t.isSlow(s) {
			t.limit = max(t.limit-1, min(t.limit, s.leastOpen()))
		} else if served && !s.wasDelayed && t.limit < 4*t.held {
			t.limit = min(t.limit+1, mostPermits)
		}
		t.held--
	}
	freed := s.taken
	s.taken, s.left = false, true
	t.mu.Unlock()
	if freed {
		t.admit()
	}
}

func (s *permit) leastOpen() int {
	if s.isShared {
		return leastOfLoop
	}
	return leastOpenPermits
}

func (t *throttle) isSlow(s *permit) bool {
	return s.isOpen && s.takenAt != 0 && now()-s.takenAt > slowBlock+6*t.fastest
}

// end is leave for a block that has its outcome. Open ones mostly wait at keys, which no step's time shows. While they are served
// slowly none makes way, or the limit would bound only how many start in each longestPermit.
func (t *throttle) end(s *permit, served bool) {
	t.mu.Lock()
	if served {
		t.servedAt = now()
	}
	if served && t.isSlow(s) {
		t.slowUntil = max(t.slowUntil, now()+longestPermit)
	}
	t.mu.Unlock()
	t.leave(s, served)
}

func (t *throttle) review(s *permit) {
	t.mu.Lock()
	keepsPermit := s.taken && now() < t.slowUntil && (!s.isShared || t.limit > firstPermits || s.isOpen && t.limit >= leastOfLoop)
	if keepsPermit {
		s.timer.Reset(longestPermit)
	}
	t.mu.Unlock()
	if !keepsPermit {
		t.leave(s, true)
	}
}

func (t *throttle) admit() {
	for s, inTime := t.next(); s != nil; s, inTime = t.next() {
		if s.start(inTime); inTime && s.onTurn != nil {
			s.onTurn()
		}
	}
}

func (t *throttle) next() (_ *permit, inTime bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.waiting) > 0 && t.held < t.limit {
		s := t.waiting[0]
		t.waiting[0], t.waiting = nil, t.waiting[1:]
		if s.left {
			continue
		}
		s.hasHadTurn, s.lineMovedAt = true, t.movedAt()
		if s.taken = now() < s.deadline; s.taken {
			t.held, s.takenAt = t.held+1, now()
			s.timer = time.AfterFunc(longestPermit, func() { t.review(s) })
		}
		return s, s.taken
	}
	return nil, false
}

// lastProgress returns when a block was last served, before a permit's turn came.
func (t *throttle) lastProgress(s *permit) instant {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.hasHadTurn || s.left {
		return s.lineMovedAt
	}
	return t.movedAt()
}

func (t *throttle) movedAt() instant {
	if t.slotLines == nil {
		return t.servedAt
	}
	return max(t.servedAt, instant(t.slotLines.movedAt.Load()))
}

// noteStep takes the time of a step that was served as first sent. One that began before the last cut can only deepen that.
func (t *throttle) noteStep(s *permit, began, ended instant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	took := ended - began
	if t.fastest == 0 || took < t.fastest {
		t.fastest = took
	}
	delay := took - 2*t.fastest
	s.wasDelayed = s.wasDelayed || delay > slowStep/2
	if delay <= slowStep {
		return
	}
	if began >= t.cutAt {
		t.cutAt, t.cutFrom = ended, t.held
	}
	least := leastPermits
	if ended < t.matchesUntil { // those don't collide, so nothing is gained by having them take turns
		least = leastOfLoop
	}
	t.limit = max(min(t.limit, int(time.Duration(t.cutFrom)*slowStep/2/delay)), least)
	t.slowUntil = max(t.slowUntil, ended+min(4*delay, longestSlowSpell))
}

// start leaves some of the transaction's time for its attempts.
func (t *Transaction) start() {
	options := &t.caller.client.options
	t.permit.deadline, t.permit.isShared = now()+options.Timeout/4, t.caller.mode == forwarded
	t.permit.isOpen = t.opens
	switch {
	case t.caller.turn.Patient: // see timeLeft
		t.permit.deadline = math.MaxInt64
	case options.Patient:
		t.permit.deadline += options.Timeout / 2
	}
	t.permit.start = func(inTime bool) {
		if inTime {
			t.handle(t.machine.Start)
		} else {
			t.stop(Error(command.ErrOverloaded), 0)
		}
	}
	t.caller.client.throttle.enter(&t.permit)
}

// timeLeft is for a transaction whose timeout has passed. That of a patient client counts only from when a line last moved before it.
func (t *Transaction) timeLeft(timeout time.Duration) time.Duration {
	if !t.caller.turn.Patient {
		return 0
	}
	movedAt := t.caller.client.throttle.lastProgress(&t.permit)
	if inSlot := t.lineMovedAt(); inSlot != 0 {
		movedAt = max(cmp.Or(movedAt, inSlot), inSlot)
	}
	if movedAt == 0 {
		return 0
	}
	return max(movedAt+timeout-now(), 0)
}

// AwaitStart reports whether a gateway's transaction waits for a permit. If so, it calls started once it has one.
func (t *Transaction) AwaitStart(started func()) (waits bool) {
	throttle := &t.caller.client.throttle
	throttle.mu.Lock()
	defer throttle.mu.Unlock()
	if waits = !t.permit.hasHadTurn && !t.permit.left; waits {
		t.permit.onTurn = started
	}
	return waits
}

// BlocksWaiting counts the blocks across slots that wait for a permit.
func (c *Client) BlocksWaiting() int {
	c.throttle.mu.Lock()
	defer c.throttle.mu.Unlock()
	return len(c.throttle.waiting)
}
