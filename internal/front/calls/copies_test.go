package calls

import (
	"testing"
	"time"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/front/stats"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A testLoop is a worker whose clock and turns are the test's.
type testLoop struct {
	transport.Loop
	*Worker
	clock time.Duration
	naps  bool
}

func (l *testLoop) Post(task func()) { l.Worker.Post(task) }

func newTestLoop() *testLoop {
	l := &testLoop{clock: time.Hour}
	host := &Host{
		Limits: Limits{MaxPipeline: 4096, MaxPipelineBytes: 1 << 30, PlainWriteTimeout: time.Hour},
		Budget: budget.New(1 << 40), Clock: func() time.Duration { return l.clock },
	}
	thread := transport.Thread{Loop: l, Wake: func() {}, AllowNaps: func() { l.naps = true }, ScratchBytes: 1 << 20}
	l.Worker = NewWorker(host, thread, stats.NewRecorder(1, nil).Shard(0), 1)
	return l
}

// A testConn is both the socket and the client of its line.
type testConn struct {
	transport.Socket
	Client
	line     Line
	underWay []*Call
	// packets has what each write has sent.
	packets            []string
	sparesAcks, isFull bool
}

func (l *testLoop) connect() *testConn {
	c := new(testConn)
	c.line.Open(l.Worker, c, c, 1)
	c.line.reads.size = 0
	return c
}

func (c *testConn) Send(data []byte) (int, error) {
	c.packets = append(c.packets, string(data))
	return len(data), nil
}

func (*testConn) Backlog() pipeline.Backlog { return pipeline.Backlog{IsEmpty: true} }

func (c *testConn) SpareAcks(spares bool) { c.sparesAcks = spares }

func (*testConn) Read() bool      { return false }
func (c *testConn) Drained() bool { return !c.isFull }
func (*testConn) HeldBytes() int  { return 0 }
func (*testConn) NoteOutput()     {}

func (c *testConn) Advance() {
	if c.line.MaySend(false) {
		_ = c.line.Flush() // Send never fails
	}
	c.line.EndAdvance(false, false)
}

const toPartition, toCopy pipeline.Way = 0, 2

func (c *testConn) read(way pipeline.Way) {
	c.line.NoteInput(false)
	op := c.line.NewCall(command.Lookup([]byte("zcard")), resp.RESP2)
	if way != toPartition {
		op.TakeWay(0, way)
	}
	op.Admit(0, 0)
	op.Start(0, false)
	c.underWay = append(c.underWay, op)
}

// answer finishes the oldest call, with its number.
func (c *testConn) answer() {
	op := c.underWay[0]
	c.underWay = c.underWay[1:]
	op.Finish(resp.AppendInt(nil, int64(op.Number)))
}

// fill has a client with an endless backlog go on until it is paused.
func (c *testConn) fill(way pipeline.Way) {
	for !c.line.IsPaused() {
		c.read(way)
	}
}

func TestBacklogsShareTheRoomAtCopies(t *testing.T) {
	const clients = 100
	l := newTestLoop()
	var all []*testConn
	for range clients {
		all = append(all, l.connect())
	}
	for round := range 64 {
		total := 0
		for _, c := range all {
			for range len(c.underWay) / 8 {
				c.answer()
			}
			l.Turn()
			c.fill(toCopy)
			total += len(c.underWay)
		}
		if total > roomAtCopies+clients*leastAtCopies {
			t.Fatalf("%d calls are under way in round %d", total, round)
		}
		if first := len(all[0].underWay); round == 0 && first != l.host.MaxPipeline {
			t.Fatalf("a client that was alone got only %d calls under way", first)
		}
	}
	for i, c := range all {
		if share := roomAtCopies / clients; len(c.underWay) < share/2 || len(c.underWay) > 2*share {
			t.Errorf("client %d has %d calls under way, where a fair share is %d", i, len(c.underWay), share)
		}
	}
	other := l.connect()
	if other.fill(toPartition); len(other.underWay) != l.host.MaxPipeline {
		t.Errorf("a client of another key got only %d calls under way", len(other.underWay))
	}
}
