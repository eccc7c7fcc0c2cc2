package conn

import (
	"bytes"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/resends"
	"lanternfall.example/tallow/internal/proto/call"
)

type idleSocket struct {
	socket
	unread bool
}

func (idleSocket) drained() bool    { return true }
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
	return line
}

func (line *timeline) judgeTwin() (resends.Verdict, uint64) {
	twin := resends.Arrival{Lead: line.fingerprint().Lead, Source: line.source(), Rest: func() []byte { return nil }}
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
