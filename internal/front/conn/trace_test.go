package conn

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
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

func expectDoubleCount(t *testing.T, resend resends.Verdict) {
	t.Helper()
	var symptom error
	if resend == resends.Run {
		symptom = errors.New("the resend runs")
	}
	knownbug.Expect(t, "B35", symptom)
}

// A proxy takes the late replies of a client that names no library, and has only just connected.
func TestOpenBugResendOfANewClientBehindAProxyCountsTwice(t *testing.T) {
	line := newSlowPipeline(2 * time.Second)
	line.session, line.opened, line.trace.heldByFault = newTimeline().session, line.trace.beganAt, true
	line.noteLeaving(hangUp{}, false)
	verdict, _ := line.judgeTwin()
	expectDoubleCount(t, verdict)
}

func TestOpenBugResendAfterALongFreezeWithLateRepliesCountsTwice(t *testing.T) {
	line := newSlowPipeline(2 * time.Second)
	line.trace.heldByFault = true
	line.worker.now += longCrossing
	line.reviewTrace()
	line.noteLeaving(hangUp{isReset: true}, false)
	verdict, _ := line.judgeTwin()
	expectDoubleCount(t, verdict)
}

// An unknown library's pipeline is answered in short pieces, of which the second has no write.
func TestOpenBugResendOfAPipelineInShortPiecesCountsTwice(t *testing.T) {
	line := newTimeline()
	line.trace = trace{beganAt: line.worker.now}
	for _, piece := range []string{"INCR n", "GET n"} {
		line.noteWrite(piece == "INCR n", false)
		line.trace.noteConsumed([]byte(piece), false)
		if line.beginPipeline(0); piece == "INCR n" && len(line.trace.beginnings) == 0 {
			t.Fatal("the first piece was never kept")
		}
	}
	var symptom error
	if len(line.trace.beginnings) == 0 {
		symptom = errors.New("the write with which a resend would begin is forgotten")
	}
	knownbug.Expect(t, "B35", symptom)
}

// The partition is merely slow. Jedis hangs up after 2 s, and so loses the reply of the write that has run.
func TestOpenBugSlowPipelineOutlastsAHastyClient(t *testing.T) {
	line := newTimeline().receive().start()
	line.worker.server.config.Resends.Exchange, line.trace.hasRun = nil, true
	line.at(14).expireCalls()
	var symptom error
	if line.ops[0].Expiry() != call.Expired {
		symptom = errors.New("a plain write waits beyond its client's timeout")
	}
	knownbug.Expect(t, "L64", symptom)
}

// newSharedConnection has a write of ioredis, with the wording 1, whose reply is ready and has not left. Another caller has only just sent a command.
func newSharedConnection(waited time.Duration) *timeline {
	line := newSlowPipeline(waited)
	line.session.Handle(nil, bytes.Fields([]byte("CLIENT SETINFO LIB-NAME ioredis")))
	line.receivedAt, line.trace.answeredAt = line.trace.beganAt, 0
	write := line.start().ops[0]
	write.sentAt, line.headSince = line.receivedAt, line.receivedAt
	write.awaitWrite(1)
	write.answered, line.receivedAt = true, line.worker.now
	return line
}

func (line *timeline) judgePart(kind partKind, wording uint64) resends.Verdict {
	resend := resends.Arrival{Lead: line.fingerprintOf(kind, wording).Lead, Source: line.source(), Rest: func() []byte { return nil }}
	verdict, _ := line.worker.server.config.Resends.Judge(resend)
	return verdict
}

func TestHangUpOfABusySharedConnectionCountsAsLeaving(t *testing.T) {
	for waited, want := range map[time.Duration]resends.Verdict{0: resends.Run, 2 * time.Second: resends.Resent} {
		line := newSharedConnection(waited)
		line.noteHangUp(hangUp{silence: 8 * time.Millisecond})
		if got := line.judgePart(unansweredPart, 1); got != want {
			t.Errorf("after a wait of %v the verdict is %d, want %d", waited, got, want)
		}
	}
}

func TestWriteThatStartsAfterTheHangUpOfASharedConnectionHasANotice(t *testing.T) {
	line := newSharedConnection(2 * time.Second)
	line.heldBack = true
	line.noteHangUp(hangUp{isReset: true})
	if verdict := line.judgePart(partsToCome, 0); verdict != resends.Wait {
		t.Errorf("while input is held back the verdict is %d", verdict)
	}
	line.start().ops[1].awaitWrite(2)
	line.heldBack = false
	line.reviewTrace()
	if verdict := line.judgePart(unansweredPart, 2); verdict != resends.Resent {
		t.Errorf("once it has started the verdict is %d", verdict)
	}
}

// Each of its next connections ends before it has sent a write.
func TestNoticeOutlastsTheTimeoutsOfASharedConnection(t *testing.T) {
	for waited, want := range map[time.Duration]resends.Verdict{time.Second: resends.Run, 2 * time.Second: resends.Resent} {
		synctest.Test(t, func(t *testing.T) {
			registry := new(resends.Registry)
			connect := func() *timeline {
				line := newTimeline()
				line.worker.server.config.Resends, line.socket, line.trace = registry, idleSocket{}, trace{}
				line.session.Handle(nil, bytes.Fields([]byte("CLIENT SETINFO LIB-NAME ioredis")))
				return line
			}
			first := connect()
			registry.Post(resends.Notice{ID: 1, State: resends.Left, Fingerprint: first.fingerprintOf(unansweredPart, 1), Source: first.source()}, time.Now(), nil)
			for range 10 {
				line := connect().start()
				time.Sleep(2 * time.Second)
				line.worker.now += waited
				line.noteHangUp(hangUp{})
			}
			if got := connect().judgePart(unansweredPart, 1); got != want {
				t.Errorf("after waits of %v the verdict is %d, want %d", waited, got, want)
			}
		})
	}
}

// The client has timed out on a read before the write, whose own reply was prompt and crosses the hang-up.
func TestOpenBugYoungWriteWhoseReplyCrossesTheHangUpCountsTwice(t *testing.T) {
	line := newSharedConnection(2 * time.Second)
	write := line.replies.pop()
	write.sentAt, line.trace.unanswered.writes[0].sentAt = line.worker.now, line.worker.now
	line.noteReplied(write)
	line.noteHangUp(hangUp{isReset: true})
	if line.leftAt == 0 {
		t.Fatal("the client is not taken to have left")
	}
	var symptom error
	if line.judgePart(unansweredPart, 1) == resends.Run {
		symptom = errors.New("the resend runs")
	}
	knownbug.Expect(t, "L63", symptom)
}

func TestIdleSharedConnectionProlongsNoNotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := newTimeline()
		line.worker.server.config.Resends, line.socket, line.trace = new(resends.Registry), idleSocket{}, trace{}
		line.session.Handle(nil, bytes.Fields([]byte("CLIENT SETINFO LIB-NAME ioredis")))
		notice := resends.Notice{ID: 1, State: resends.Left, Fingerprint: line.fingerprintOf(unansweredPart, 1), Source: line.source()}
		line.worker.server.config.Resends.Post(notice, time.Now(), nil)
		time.Sleep(8 * time.Second)
		line.noteHangUp(hangUp{silence: 2 * time.Second})
		time.Sleep(5 * time.Second)
		if verdict := line.judgePart(unansweredPart, 1); verdict != resends.Run {
			t.Errorf("after 13 s the verdict is %d", verdict)
		}
	})
}
