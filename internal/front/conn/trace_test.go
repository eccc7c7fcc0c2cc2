package conn

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/resends"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

type idleSocket struct {
	socket
	unread bool
}

func (idleSocket) drained() bool    { return true }
func (idleSocket) lookForHangUp()   {}
func (s idleSocket) hasInput() bool { return s.unread }

// newSlowPipeline has a plain write, and has just sent replies.
func newSlowPipeline(age time.Duration) *timeline {
	line := newTimeline()
	line.worker.mailbox.mu.Lock() // no worker runs the timers' tasks
	line.socket = idleSocket{}
	line.session.Handle(nil, bytes.Fields([]byte("CLIENT SETINFO LIB-NAME jedis")))
	line.noteWrite(true, false)
	line.trace.hash.Reset()
	line.trace.beganAt, line.trace.hasRun, line.sentLastAt = line.worker.now-age, true, line.worker.now
	line.trace.answeredAt = line.worker.now
	return line
}

func (line *timeline) judgeTwin() (resends.Verdict, uint64) {
	twin := resends.Arrival{Lead: line.withOrigin(line.trace.fingerprint()).Lead, Source: line.source(), Rest: func() []byte { return nil }}
	return line.worker.server.config.Resends.Judge(twin)
}

func TestNoticeCoversWhatIsReadAfterTheHangUp(t *testing.T) {
	line := newSlowPipeline(time.Second)
	line.received, line.socket = 100, idleSocket{unread: true}
	line.noteLeaving(hangUp{silence: time.Second}, true)
	if verdict, _ := line.judgeTwin(); verdict != resends.Wait {
		t.Errorf("while input is unread the verdict is %d", verdict)
	}
	line.received, line.socket = 200, idleSocket{}
	line.reviewTrace()
	if _, doubtful := line.judgeTwin(); doubtful != 200 {
		t.Errorf("%d of 200 bytes are in doubt", doubtful)
	}
}

// A proxy takes the replies, though its client has timed out.
func TestHangUpJustBehindLateRepliesCountsAsLeaving(t *testing.T) {
	for waited, want := range map[time.Duration]resends.Verdict{time.Second: resends.Run, 2 * time.Second: resends.Resent} {
		line := newSlowPipeline(waited)
		line.noteLeaving(hangUp{}, false)
		if got, _ := line.judgeTwin(); got != want {
			t.Errorf("after a wait of %v the verdict is %d, want %d", waited, got, want)
		}
	}
}

func TestSharedConnectionOfAnUnknownLibraryKeepsItsDeadlineInAnOutage(t *testing.T) {
	for gap, want := range map[time.Duration]call.Expiry{0: call.Unexpired, time.Second: call.ExpiredInOutage} {
		line := newTimeline()
		line.trace.beganAt, line.receivedAt, line.trace.slow = line.worker.now, line.worker.now+gap, nil
		if got := line.strongestExpiry(); got != call.Unexpired {
			t.Errorf("a loader has the expiry %d", got)
		}
		line.twin.askedInfo = true
		if got := line.strongestExpiry(); got != want {
			t.Errorf("with more input after %v the expiry is %d, want %d", gap, got, want)
		}
	}
}

// A shakenHandler is that of a node whose partitions have just changed.
type shakenHandler struct{ Handler }

func (shakenHandler) SinceMove() time.Duration { return 0 }

// The client or its proxy has been kept from running since the replies left.
func TestLateHangUpCountsAsLeavingOnlyAfterAFault(t *testing.T) {
	for handler, want := range map[Handler]resends.Verdict{nil: resends.Run, shakenHandler{}: resends.Resent} {
		line := newSlowPipeline(2 * time.Second)
		line.handler, line.trace.slow = handler, nil
		line.noteAnswer()
		line.worker.server.started = line.worker.server.started.Add(-2 * time.Second)
		line.worker.now = line.trace.answeredAt + 2*time.Second
		line.noteLeaving(hangUp{}, false)
		if got, _ := line.judgeTwin(); got != want {
			t.Errorf("with the handler %T the verdict is %d, want %d", handler, got, want)
		}
	}
}

func TestPipelineAtANodeKeepsItsDeadlineOnceAPartitionHasMoved(t *testing.T) {
	for handler, want := range map[Handler]call.Expiry{nil: call.ExpiredInOutage, shakenHandler{}: call.Expired} {
		line := newSlowPipeline(time.Second)
		line.handler, line.worker.server.config.Resends.Exchange = handler, nil
		if got := line.strongestExpiry(); got != want {
			t.Errorf("with the handler %T the expiry is %d, want %d", handler, got, want)
		}
	}
}

func TestPlainWriteAwaitsTheOverdueNoticesOfItsOwnProcess(t *testing.T) {
	line := newSlowPipeline(0)
	server := line.worker.server
	server.config.Resends.Exchange = nil
	overdue := line.worker.now - 2*longestLag
	server.agenda.move(0, overdue)
	server.agenda.move(0, 2*line.worker.now)
	if ready, _ := line.awaitNotices(0); ready {
		t.Errorf("the write did not wait, at a lag of %v", server.noticesLag())
	}
	server.agenda.move(overdue, 0)
	if ready, refusal := line.awaitNotices(0); !ready || refusal != nil {
		t.Errorf("once the notice was posted, the write still waited or got %v", refusal)
	}
}

func TestInputThatMayHaveWaitedOutAFreezeIsDropped(t *testing.T) {
	for name, test := range map[string]struct {
		frozen    time.Duration
		end       hangUp
		written   uint64
		isDropped bool
	}{
		"frozen":              {time.Second, hangUp{isUntimed: true}, 1, true},
		"late":                {0, hangUp{isUntimed: true, unreadFor: time.Second}, 1, true},
		"prompt":              {0, hangUp{isUntimed: true}, 1, false},
		"hung up at once":     {time.Second, hangUp{unreadFor: time.Second}, 1, false},
		"never awaited reply": {time.Second, hangUp{isUntimed: true}, 0, false},
	} {
		line := newSlowPipeline(0)
		line.socket, line.trace, line.written = idleSocket{unread: true}, trace{}, test.written
		if test.frozen > 0 {
			line.worker.server.pulse.beat(line.worker.now - test.frozen)
		}
		if line.noteHangUp(test.end); line.gaveUp != test.isDropped {
			t.Errorf("%s: the input is dropped: %v", name, line.gaveUp)
		}
	}
}

// The worker finishes its turn by the clock of before the freeze, and only then finds the hang-up.
func TestHangUpBehindRepliesThatAFreezeDelayedCountsAsLeaving(t *testing.T) {
	for _, end := range []hangUp{{isReset: true}, {ago: time.Minute, silence: time.Second}} {
		line := newSlowPipeline(0)
		line.trace.slow, line.trace.answeredAt = nil, 0
		line.worker.server.started = line.worker.server.started.Add(-time.Second)
		line.noteAnswer()
		line.worker.now += time.Second
		line.noteLeaving(end, false)
		if verdict, _ := line.judgeTwin(); verdict != resends.Resent {
			t.Errorf("after %+v the verdict is %d", end, verdict)
		}
	}
}

func TestPlainWriteAwaitsTheHangUpsOfAFreeze(t *testing.T) {
	line := newSlowPipeline(0)
	line.worker.server.config.Resends.Exchange = nil
	line.worker.server.pulse.beat(line.worker.now - shortestFreeze)
	if ready, _ := line.awaitNotices(0); ready {
		t.Error("the write did not wait")
	}
	line.worker.now = line.trace.thawedAt + thawTime
	if ready, refusal := line.awaitNotices(0); !ready || refusal != nil {
		t.Errorf("afterwards the write still waited, or got %v", refusal)
	}
}

func TestWriteThatAwaitsNoticesIsDroppedIfItsClientHadWaited(t *testing.T) {
	for received, end := range map[uint64]hangUp{1: {ago: time.Second, silence: time.Second}, 1 << 20: {}} {
		line := newSlowPipeline(0)
		line.trace, line.heldBack, line.written, line.received = trace{leadCameAt: line.worker.now}, true, 1, received
		if line.noteHangUp(end); !line.gaveUp {
			t.Errorf("%d bytes are run", received)
		}
	}
}

// A client that has had a reply sends several packets to a frozen server, and hangs up at once.
// The kernel times only the last packet, so it looks like one that had waited for the first.
func TestOpenBugWritesSentRightBeforeAHangUpAreDroppedAfterAFreeze(t *testing.T) {
	line := newSlowPipeline(0)
	line.socket, line.trace, line.written = idleSocket{unread: true}, trace{}, 1
	line.worker.server.pulse.beat(line.worker.now - time.Second)
	line.noteHangUp(hangUp{ago: time.Second, isUntimed: true, unreadFor: time.Second})
	var symptom error
	if line.gaveUp {
		symptom = errors.New("the writes are dropped")
	}
	knownbug.Expect(t, "N42", symptom)
}
