package conn

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A lockstep handler passes calls on as a gateway does, and answers all that it has passed on in one commit.
// The first byte of a key is its partition. A write to a key that ends in one of the codes gets that error.
type lockstep struct {
	conn   *Conn
	passed []*Call
	keys   map[*Call]string
	// dispatched is closed by the pipeline's last command.
	dispatched chan struct{}
}

func (*lockstep) MustWait(*command.Command) bool            { return false }
func (*lockstep) IsFull([]byte) bool                        { return false }
func (*lockstep) RunsAcrossSlots(*command.Spec) bool        { return false }
func (*lockstep) RunAcrossSlots(*Call, *command.Command)    {}
func (*lockstep) CheckQueued(*Call, *command.Command) error { return nil }

func (h *lockstep) Run(op *Call, parsed *command.Command) {
	if parsed.Spec.Is(command.Local) {
		op.Answer(resp.AppendOK(nil))
		close(h.dispatched)
		return
	}
	h.start(op, string(parsed.Key), parsed.Writes())
}

func (h *lockstep) RunBlock(op *Call, block *command.Block) {
	key, _ := block.Key()
	h.start(op, string(key), block.Writes())
}

func (h *lockstep) start(op *Call, key string, write bool) {
	if h.keys[op] = key; op.Admit(0, clustermap.PartitionID(key[0])) != command.NotRefused {
		return
	}
	op.Start(0, write)
	op.Resume = func(refusal error) {
		if refusal != nil {
			op.Finish(resp.AppendError(nil, refusal.Error()))
			return
		}
		h.passed = append(h.passed, op)
	}
	if op.Pass(true) {
		op.Resume(nil)
	}
}

// commit returns the keys of the calls that it has answered.
func (h *lockstep) commit() string {
	answered := make(chan string)
	h.conn.Post(func() {
		var keys []string
		for _, op := range h.passed {
			keys = append(keys, h.keys[op])
			if _, code, fails := strings.Cut(h.keys[op], "!"); code == "long" {
				op.Finish(resp.AppendError(nil, command.ErrValueTooLong.Error()))
			} else if fails {
				op.Finish(resp.AppendError(nil, code+" as its key says"))
			} else {
				op.Finish(resp.AppendOK(nil))
			}
		}
		h.passed = nil
		slices.Sort(keys)
		answered <- strings.Join(keys, " ")
	})
	return <-answered
}

// commitsOf runs a pipeline, whose commands are separated by semicolons, and returns the keys of each commit.
func commitsOf(t *testing.T, pipeline string) (commits []string) {
	h := &lockstep{keys: map[*Call]string{}, dispatched: make(chan struct{})}
	server := NewServer(Config{Loops: 1, PlainWriteTimeout: time.Hour}, Service{Open: func(c *Conn) Handler {
		c.ServeAsOneServer()
		h.conn = c
		return h
	}})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- server.Serve(ctx, listener) }()
	defer func() {
		stop()
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	}()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()

	commands := strings.Split(pipeline+"; TALLOW END", ";")
	wire := resp.AppendCommand(nil, "TALLOW", "PIPELINE", fmt.Sprint(len(commands)))
	for _, line := range commands {
		wire = resp.AppendCommand(wire, strings.Fields(line)...)
	}
	if _, err := socket.Write(wire); err != nil {
		t.Fatal(err)
	}
	<-h.dispatched
	for keys := h.commit(); keys != ""; keys = h.commit() {
		commits = append(commits, keys)
	}
	_ = socket.SetDeadline(time.Now().Add(time.Minute))
	replies := resp.NewReader(socket)
	for range 1 + len(commands) {
		if _, err := replies.ReadRaw(); err != nil {
			t.Fatalf("a command has no reply: %v", err)
		}
	}
	return commits
}

func TestWorkIsHandedOverAfterTheWritesAheadOfIt(t *testing.T) {
	tooLong := strings.Repeat("x", command.MaxMemberBytes+1)
	for _, c := range []struct{ name, pipeline, commits string }{
		{"a push", "HSET a f v; LPUSH q 1; HSET b f v; LPUSH q 2; SET c v", "a b c | q q"},
		{"a move", "SET a v; LMOVE q{t} q2{t} LEFT LEFT", "a | q{t}"},
		{"a delayed job", "HSET a f v; ZADD q 1 a; SADD r a", "a | q r"},
		{"a push behind an index", "SADD s x; ZINCRBY z 1 x; LPUSH q 1", "s z | q"},
		{"wrappers", "ONCE 1-a HSET a f v; ONCE 1-b IFVERSION 0 RPUSH q 1", "a | q"},
		{"blocks", "MULTI; HSET a f v; RPUSH a x; EXEC; MULTI; LPUSH q 1; EXEC", "a | q"},
		{"a block that pushes", "SET a v; MULTI; INCR q; LPUSH q 1; EXEC", "a | q"},
		{"the queue's partition stays in order", "SET a v; LPUSH q 1; LLEN q; SET q2 v", "a | q q q2"},
		{"a write that waits there", "SET a v; LPUSH q 1; SET q2 v; LPUSH r 1", "a | q q2 | r"},

		{"one partition", "HSET q1 f v; LPUSH q 1; HSET q2 f v; LPUSH q 2", "q q q1 q2"},
		{"a capped list", "LPUSH q 1; LTRIM q 0 9; LPUSH q 2; LTRIM q 0 9", "q q q q"},
		{"score updates", "ZINCRBY a 1 x; ZADD b 1 x; ZINCRBY c 1 x; ZADD a 1 x; SADD d x", "a a b c d"},
		{"reads", "TTL a; ONCE 1-a TTL b; LPUSH q 1", "a b q"},
		{"a fan-out", "SET a v; LPUSH q 1; LTRIM q 0 9; LPUSH r 1; LTRIM r 0 9; EXPIRE r 9; LPUSH s 1", "a | q q r r r s"},

		{"a refusal", "SET a v; LPUSH q 1; SET b!TRYAGAIN v; LPUSH q 2; SET q2 v; SET c v", "a b!TRYAGAIN c | q"},
		{"a doubt", "SET a!UNKNOWN v; SADD s x; LPUSH q 1", "a!UNKNOWN"},
		{"no room", "SET a!OOM v; LPUSH q 1", "a!OOM"},
		{"a write that outgrows its value", "APPEND a!long v; LPUSH q 1", "a!long"},
		{"a write that is too long", "HSET a " + tooLong + " v; LPUSH q 1; SET q2 v; SET b v", "b"},
		{"a block that is too long", "MULTI; SADD a " + tooLong + "; EXEC; LPUSH q 1", ""},
		{"an error that any server gives", "SET a!WRONGTYPE v; LPUSH q 1", "a!WRONGTYPE | q"},
		{"a refused score update", "SET a v; ZINCRBY b!OOM 1 x; ZADD c 1 x", "a b!OOM | c"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			if got := strings.Join(commitsOf(t, c.pipeline), " | "); got != c.commits {
				t.Errorf("the commits are %q, want %q", got, c.commits)
			}
		})
	}
}

func TestManyJobsTakeOneMoreCommit(t *testing.T) {
	var pipeline []string
	for i := range 500 {
		pipeline = append(pipeline, fmt.Sprintf("HSET %c%d f v; LPUSH q %d", 'a'+i%('q'-'a'), i, i))
	}
	if commits := commitsOf(t, strings.Join(pipeline, ";")); len(commits) != 2 {
		t.Errorf("they took %d commits", len(commits))
	}
}
