package conn

import (
	"slices"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/proto/call"
)

// A timeline is a connection whose worker's clock is set by hand, in tenths of the timeout.
type timeline struct {
	*Conn
	ops []*Call
}

func newTimeline() *timeline {
	server := &Server{config: Config{PlainWriteTimeout: 10 * time.Second}}
	server.started = time.Now().Add(-time.Hour)
	line := &timeline{Conn: &Conn{worker: &worker{server: server}}}
	line.session = session.NewHost(session.Config{}).Open("client:1", "server:2")
	return line.at(0)
}

func (line *timeline) at(tenths int) *timeline {
	line.worker.now = time.Hour + time.Duration(tenths)*time.Second
	return line
}

// receive notes the arrival of a pipeline that is not all read at once.
func (line *timeline) receive() *timeline {
	line.receivedAt, line.heldBack = line.worker.now, true
	line.noteCatchingUp()
	return line
}

func (line *timeline) start() *timeline {
	line.commands++
	op := line.NewPart(nil)
	if line.replies.head == nil {
		line.headSince = line.worker.now
	}
	line.replies.push(op)
	op.start(0, true)
	line.ops = append(line.ops, op)
	return line
}

// answer sends the next reply.
func (line *timeline) answer() *Call {
	op := line.replies.pop()
	line.started.remove(op)
	line.ops, line.headSince = line.ops[1:], line.worker.now
	return op
}

func (line *timeline) expect(t *testing.T, want ...call.Expiry) {
	t.Helper()
	line.expireCalls()
	var got []call.Expiry
	for _, op := range line.ops {
		got = append(got, op.Expiry())
	}
	if !slices.Equal(got, want) {
		t.Fatalf("at %v the expiries are %v, want %v", line.worker.now-time.Hour, got, want)
	}
}

func TestTimeForWhichAPipelineHasRunCountsOnlyInAnOutage(t *testing.T) {
	line := newTimeline().receive().start()
	line.at(9).expect(t, call.Unexpired)
	line.answer()
	line.start().at(12).expect(t, call.Unexpired)
	line.at(13).expect(t, call.ExpiredInOutage)
	line.at(18).expect(t, call.ExpiredInOutage)
	line.at(19).expect(t, call.Expired)
}

func TestClientThatHasOutwaitedAllStockOnesGetsTheWholeTimeout(t *testing.T) {
	line := newTimeline().receive().at(41).start()
	line.at(50).expect(t, call.Unexpired)
	line.at(51).expect(t, call.Expired)
}

func TestTimeoutEndsTheRestOfItsPipelineSoon(t *testing.T) {
	line := newTimeline().receive().start().start()
	line.at(10).expect(t, call.Expired, call.Unexpired)
	if line.answer().noteTimeout() {
		t.Fatal("the first timeout refused all that is unread")
	}
	line.start().at(11).expect(t, call.Expired, call.Unexpired)
	if line.answer().noteTimeout() {
		t.Fatal("a timeout of the first round refused all that is unread")
	}
	line.at(12).expect(t, call.Expired)
	if !line.answer().noteTimeout() {
		t.Fatal("the pipeline gets a third round")
	}
}

func TestTimeoutSparesALaterCallerOnTheSameConnection(t *testing.T) {
	line := newTimeline()
	line.receivedAt = line.worker.now
	line.start().at(8)
	line.receivedAt = line.worker.now
	line.start().at(10).expect(t, call.Expired, call.Unexpired)
	line.answer().noteTimeout()
	line.at(17).expect(t, call.Unexpired)
	line.at(18).expect(t, call.Expired)
}
