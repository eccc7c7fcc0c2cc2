package engine_test

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

func (n *node) share(key string) {
	n.onCore(func() { n.engine.Store().Partition(testPartition).Share([]byte(key)) })
}

func requestFor(args ...string) *call.Request {
	request := &call.Request{Partition: testPartition, Conn: 1}
	if cmd, err := parse(args); err == nil {
		request.Payload, request.Write = cmd.AppendPayload(nil), cmd.Writes()
	}
	return request
}

const noSpeculation = "no speculation"

// speculationsOf has some lines run speculatively in one batch.
func speculationsOf(d *engine.Speculator, now int64, lines ...string) (replies []string, requests []*call.Request) {
	for _, line := range lines {
		requests = append(requests, requestFor(strings.Fields(line)...))
	}
	d.Speculate(requests, now)
	for _, request := range requests {
		value, _ := resp.Decode(request.Reply.Body, resp.RESP3)
		if request.IsSpeculative() || len(request.Reply.Body) > 0 {
			replies = append(replies, value.String())
		} else {
			replies = append(replies, noSpeculation)
		}
	}
	return replies, requests
}

func (n *node) expectSpeculation(d *engine.Speculator, line, want string) {
	n.t.Helper()
	if got, _ := speculationsOf(d, n.now, line); got[0] != want {
		n.t.Fatalf("%s\n got %s\nwant %s", line, got[0], want)
	}
}

func (n *node) fillSharedBoard(members int) {
	n.fill("ZADD", "board", members, func(i int) []string { return []string{strconv.Itoa(i), playerName(i)} })
	n.share("board")
}

func TestSpeculationsAreWhatTheCoreWouldAnswer(t *testing.T) {
	for _, packing := range []values.Packing{{}, {Elements: 2}} {
		n := newNode(t, engine.Options{Packing: packing})
		d, g := n.engine.NewSpeculator(), newGenerator(*seedFlag, 120, func(*command.Spec) bool { return true })
		speculative := map[string]bool{}
		for step := range 6000 {
			n.now += int64(g.IntN(400))
			if step%20 == 0 {
				n.submitBlock(g.refill()...)
				n.onCore(n.engine.Store().UnshareIdle)
			}
			args := g.command()
			if len(args) > 1 && g.chance(50) {
				n.share(args[1])
			}
			request := requestFor(args...)
			d.Speculate([]*call.Request{request}, n.now)
			cmd, _ := parse(args)
			if !request.IsSpeculative() || cmd.Spec.Selects == command.RandomElements {
				n.call(args...)
				continue
			}
			speculative[cmd.Spec.Name] = true
			if want := n.submit(request.Payload, false).Body; !bytes.Equal(request.Reply.Body, want) {
				t.Fatalf("seed %d, step %d: %q\n speculation: %q\n  core: %q", *seedFlag, step, args, request.Reply.Body, want)
			}
		}
		if len(speculative) < 30 {
			t.Errorf("only these commands ran speculatively: %v", speculative)
		}
	}
}

func TestUnusualReadsAreLeftToTheCore(t *testing.T) {
	n := newNode(t, engine.Options{})
	d := n.engine.NewSpeculator()
	n.fillSharedBoard(5000)
	n.expect("SET {board}cold 1", "+OK")
	for _, line := range []string{
		"GET {board}cold", "GET board", "ZRANGE board 0 400", "ZRANGE board 0 2000", "ZRANGE board 0 -1",
		"EXISTS board {board}cold", "SORT_RO board LIMIT 0 1 ALPHA", "ZINCRBY board 1 alice",
	} {
		n.expectSpeculation(d, line, noSpeculation)
		n.expectSpeculation(d, "ZCARD board", ":5000")
	}
	n.changeSettings(func(s *clustermap.Settings) { s.CallBytes = 1 })
	n.expectSpeculation(d, "ZCARD board", noSpeculation)
}

func TestKeyThatIsAboutToExpireIsLeftToTheCore(t *testing.T) {
	n := newNode(t, engine.Options{})
	d := n.engine.NewSpeculator()
	n.expect("SET key value PX 10000", "+OK")
	n.share("key")
	for expiry := n.now + 10000; n.now <= expiry; n.now += 50 {
		replies, requests := speculationsOf(d, n.now, "PTTL key")
		if left := expiry - n.now; requests[0].Speculation.Until > expiry || left > 1000 && replies[0] != fmt.Sprint(":", left) {
			t.Fatalf("with %d ms left, the speculation is %s, and %+v", left, replies[0], requests[0].Speculation)
		}
	}
}

func TestLockedKeyIsLeftToTheCore(t *testing.T) {
	n := newSteppingNode(t)
	d := n.engine.NewSpeculator()
	n.expect("SET wallet 0", "+OK")
	n.share("wallet")
	a := n.attempt("match", "INCR board; SET wallet 1")
	a.prepare("SET wallet 1", "agreed *[+OK]")
	n.expectSpeculation(d, "GET wallet", noSpeculation)
	a.finish(true)
	n.expectSpeculation(d, "GET wallet", `"1"`)
}

func TestKeyStaysSharedOnlyWhileItIsRenewed(t *testing.T) {
	n := newNode(t, engine.Options{})
	d := n.engine.NewSpeculator()
	n.fillSharedBoard(1000)
	n.onCore(n.engine.Store().UnshareIdle)
	n.expect("DEL board", ":1")
	n.expectSpeculation(d, "ZCARD board", ":0")
	n.onCore(n.engine.Store().UnshareIdle)
	n.expect("ZADD board 1 alice", ":1")
	n.expectSpeculation(d, "ZCARD board", noSpeculation)
}

func TestNoSpeculationShowsPartOfAPausedWrite(t *testing.T) {
	n := newNode(t, engine.Options{})
	d := n.engine.NewSpeculator()
	n.fillSharedBoard(5000)
	pauses := 0
	n.slice.Time, n.betweenSlices = 0, func() {
		pauses++
		if got, _ := speculationsOf(d, n.now, "ZRANK board "+playerName(4000)); got[0] != noSpeculation && got[0] != ":4000" {
			t.Errorf("at pause %d the rank is %s", pauses, got[0])
		}
	}
	n.expect("ZREMRANGEBYRANK board 0 99", ":100")
	n.expectSpeculation(d, "ZRANK board "+playerName(4000), ":3900")
	if pauses == 0 {
		t.Error("the write never paused")
	}
}

// Each entry moves one member far away and then to its next rank, so a speculation's position gives its only right answer.
func TestSpeculationsBesideWritesShowExactlyTheirPosition(t *testing.T) {
	const members, readers, leastSpeculations = 2000, 3, 5000
	n := newNode(t, engine.Options{})
	n.fillSharedBoard(members)
	n.expect("ZADD board -0.5 climber", ":1")
	first := clustermap.Seq(len(n.log))
	var speculations atomic.Int64
	var ended atomic.Bool
	var reading sync.WaitGroup
	defer reading.Wait()
	defer ended.Store(true)
	for range readers {
		reading.Go(func() {
			for d := n.engine.NewSpeculator(); !ended.Load(); {
				replies, requests := speculationsOf(d, startTime, "ZRANK board climber", "ZRANK board climber")
				if at := requests[1].Speculation.At.Seq; at != 0 {
					speculations.Add(1)
					if want := fmt.Sprint(":", (at-first)%members); replies[1] != want {
						t.Errorf("at entry %d the rank is %s, not %s", at, replies[1], want)
						return
					}
				}
			}
		})
	}
	for entry := 1; (entry < members || speculations.Load() < leastSpeculations) && !t.Failed(); entry++ {
		n.do(fmt.Sprint("ZADD board 1e9 climber; ZADD board ", float64(entry%members)-0.5, " climber"))
	}
}
