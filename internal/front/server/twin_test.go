package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/front/conn"
	"lanternfall.example/tallow/internal/front/resends"
	"lanternfall.example/tallow/internal/testing/knownbug"
)

const resentReply = "-UNKNOWN the same commands came"

// A slowNode holds the requests for the key "a", and serves those for "b".
type slowNode struct {
	*fixture
	notices *resends.Registry
	release func()
}

func startSlowNode(t *testing.T, v variant) slowNode {
	t.Parallel()
	notices := new(resends.Registry)
	f := start(t, v, conn.Config{PlainWriteTimeout: 3 * longWait, Resends: notices}, newFakeBackend())
	f.backend.lead("a", true)
	return slowNode{f, notices, f.backend.hold("a")}
}

// sendSlow returns once the node has taken notice of the pipeline.
func (n slowNode) sendSlow(commands ...string) *testClient {
	return n.sendSlowOn(n.dial(), commands...)
}

func (n slowNode) sendSlowOn(c *testClient, commands ...string) *testClient {
	c.send(commands...)
	n.eventually("the pipeline counts as slow", func() bool { return !n.notices.IsEmpty() && n.backend.waiting() > 0 })
	return c
}

func (n slowNode) giveUp(c *testClient) {
	time.Sleep(longWait)
	must(c.t, c.Close())
	n.eventually("the hang-up is seen", func() bool { return n.backend.abandoned() > 0 })
}

func TestResentPipelineCountsOnce(t *testing.T) {
	long := []string{"SET b 1"}
	for i := range 2000 { // more than is compared, or read at once
		long = append(long, fmt.Sprint("STRLEN {a}", i, strings.Repeat("x", 200)))
	}
	for name, script := range map[string][2][]string{
		"write": {{"SET b 1", "STRLEN a"}, {resentReply}},
		"reads": {{"GET {b}c", "SET b 1", "SET a 1", "SET {b}d 1"}, {"_", resentReply, resentReply, resentReply}},
		"block": {{"MULTI", "SET {b}c 1", "EXEC", "SET b 1", "STRLEN a"}, {"+OK", "+QUEUED", resentReply, resentReply}},
		"long":  {long, {resentReply}},
	} {
		for _, v := range variants {
			t.Run(name+" "+v.name, func(t *testing.T) {
				n := startSlowNode(t, v)
				n.giveUp(n.sendSlow(script[0]...))
				n.release()
				again := n.dial()
				again.send(script[0]...)
				again.expect(script[1]...)
				if runs := n.backend.changesOf("b"); runs != 1 {
					t.Errorf("the write ran %d times", runs)
				}
			})
		}
	}
}

func TestResentMoveCountsOnce(t *testing.T) {
	const move = "LMOVE b {b}busy LEFT RIGHT"
	for name, script := range map[string][2][]string{
		"alone":      {{move}, {resentReply}},
		"in a block": {{"MULTI", move, "EXEC"}, {"+OK", "+QUEUED", resentReply}},
	} {
		t.Run(name, func(t *testing.T) {
			n := startSlowNode(t, variants[0])
			commands := append(script[0], "STRLEN a")
			n.giveUp(n.sendSlow(commands...))
			n.release()
			again := n.dial()
			again.send(commands...)
			again.expect(script[1]...)
		})
	}
}

func TestResendThatPassesItsHangUpCountsOnce(t *testing.T) {
	n := startSlowNode(t, variants[0])
	defer n.release()
	again := n.dial()
	first := n.sendSlow("SET b 1", "STRLEN a")
	read := n.Stats().BytesIn
	again.send("SET b 1", "STRLEN a")
	n.eventually("the resend has been read", func() bool { return n.Stats().BytesIn > read })
	must(t, first.Close())
	again.expect(resentReply)
}

func TestHangUpRefusesOneResendAndNothingElse(t *testing.T) {
	n := startSlowNode(t, variants[0])
	n.giveUp(n.sendSlow("SET b 1", "SET a 1"))
	n.release()
	for _, commands := range [][]string{
		{"SET b 1"}, {"SET a 1"}, {"SET b 1", "SET a 2"}, {"SET a 1", "SET b 1"},
		{"SET b 0", "SET b 1", "SET a 1"}, {"SET b 1", "SET a 1", "SET b 2"},
	} {
		c := n.dial()
		c.send(commands...)
		c.expect(slices.Repeat([]string{"+OK"}, len(commands))...)
	}
	for _, test := range [][2]string{{"CLIENT SETNAME other", "+OK"}, {"SELECT 0", resentReply}, {"SELECT 0", "+OK"}} {
		c := n.dial()
		c.converse(test[0], "+OK")
		c.send("SET b 1", "SET a 1")
		c.expect(test[1], test[1])
	}
}

func TestTwinOfAPipelineWhoseClientStaysRuns(t *testing.T) {
	n := startSlowNode(t, variants[0])
	first, twin := n.sendSlow("SET b 1", "SET a 1"), n.dial()
	twin.send("SET b 1", "SET a 1")
	twin.expect("+OK")
	n.release()
	first.expect("+OK", "+OK")
	twin.expect("+OK")

	must(t, first.Close()) // with all its replies
	twin.send("SET b 1", "SET a 1")
	twin.expect("+OK", "+OK")
}

func TestResendOfWithdrawnWritesRuns(t *testing.T) {
	n := startSlowNode(t, variants[0])
	n.giveUp(n.sendSlow("SET a 1"))
	again := n.dial()
	again.send("SET a 1")
	n.release()
	again.expect("+OK")
	if runs := n.backend.changesOf("a"); runs != 1 {
		t.Errorf("the write ran %d times", runs)
	}
}

// A cluster client divides its pipeline among the nodes anew, by the routes that it has by then.
func TestResendThatIsDividedAnewCountsOnce(t *testing.T) {
	n := startSlowNode(t, variants[0])
	defer n.release()
	n.updateTenure()
	n.giveUp(n.sendSlowOn(n.dialAs("go-redis"), "SET a 1", "SET b 1"))
	n.backend.lead("a", false)
	n.dialAs("go-redis").converse("SET {b}other 1", "+OK")
	n.dialAs("go-redis").converse("SET b 1", resentReply)
	n.dialAs("go-redis").converse("SET b 1", "+OK")
}

// The partition of a write that has run moves between the hang-up and the resend.
func TestOpenBugResendToAnotherNodeCountsTwice(t *testing.T) {
	n := startSlowNode(t, variants[0])
	defer n.release()
	n.giveUp(n.sendSlow("SET b 1", "SET a 1"))
	next := start(t, variants[0], conn.Config{}, newFakeBackend())
	again := next.dial()
	again.send("SET b 1")
	again.read()
	var symptom error
	if runs := n.backend.changesOf("b") + next.backend.changesOf("b"); runs != 1 {
		symptom = fmt.Errorf("the write ran %d times", runs)
	}
	knownbug.Expect(t, "B35", symptom)
}

func TestResendOfTheUnansweredPartByAnUnknownLibraryCountsOnce(t *testing.T) {
	n := startSlowNode(t, variants[0])
	first := n.sendSlow("SET {b}answered 1", "SET a 1", "SET b 1")
	first.expect("+OK")
	time.Sleep(2 * longWait)
	n.giveUp(first)
	n.release()
	n.dial().converse("SET b 1", "+OK", "SET a 1", "+OK")
	again := n.dial()
	again.send("SET a 1", "SET b 1")
	again.expect(resentReply, resentReply)
}

func TestResendOfAPipelineWithAShortOrVeryLongFirstPieceCountsOnce(t *testing.T) {
	for _, size := range []int{1, resends.MostComparedBytes} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			n := startSlowNode(t, variants[0])
			n.updateTenure()
			piece, rest := []string{"SET b 1", "SET {b}c " + strings.Repeat("x", size)}, []string{"SET {b}last 1", "SET a 1"}
			first := n.dial()
			first.send(piece...)
			first.expect("+OK", "+OK")
			n.sendSlowOn(first, rest...)
			n.backend.leadAll() // as in a failover
			time.Sleep(2 * longWait)
			n.giveUp(first)
			n.release()
			n.dial().converse("SET b 1", "+OK")
			again := n.dial()
			again.send(slices.Concat(piece, rest)...)
			again.expect(resentReply, resentReply, resentReply, resentReply)
		})
	}
}

func TestResendOfOnlyTheUnansweredWritesCountsOnce(t *testing.T) {
	n := startSlowNode(t, variants[0])
	first := n.dialAs("ioredis")
	first.send("SET {b}answered 1", "SET a 1", "SET b 1", "MULTI", "SET {b}block 1", "EXEC")
	first.expect("+OK")
	n.dial().awaitReply("GET {b}block", `"1"`)
	n.eventually("it counts as slow", func() bool { return !n.notices.IsEmpty() })
	n.giveUp(first)
	n.release()
	again := n.dialAs("ioredis")
	again.send("SET a 1", "SET b 1", "MULTI", "SET {b}block 1", "EXEC", "SET b new")
	again.expect(resentReply, resentReply, "+OK", "+QUEUED", resentReply, "-TRYAGAIN")
	n.dialAs("ioredis").converse("SET a 1", "+OK", "SET b 1", "+OK")
}

// piece is as much of a pipeline as redis-py writes at once.
var piece = []string{"SET b 1", "SET {b}long " + strings.Repeat("x", 6000)}

func TestResendOfAPipelineWhoseFirstPieceWasAnsweredCountsOnce(t *testing.T) {
	n := startSlowNode(t, variants[0])
	first := n.dial()
	first.send(piece...)
	first.expect("+OK", "+OK")
	first.send("SET {b}last 1", "SET a 1")
	n.eventually("it counts as slow", func() bool { return !n.notices.IsEmpty() && n.backend.waiting() > 0 })
	n.giveUp(first)
	n.release()
	other, again := n.dial(), n.dial()
	other.send(piece...)
	other.expect("+OK", "+OK")
	again.send(append(piece, "SET {b}last 1", "SET a 1")...)
	again.expect(resentReply, resentReply, resentReply, resentReply)
}

// The client's timer has run since its read, so it hangs up while the write is young.
func TestResendOfAYoungWriteBehindASlowReadCountsOnce(t *testing.T) {
	t.Parallel()
	f := start(t, variants[0], conn.Config{PlainWriteTimeout: conn.DefaultPlainWriteTimeout}, newFakeBackend())
	f.backend.lead("a", true)
	release, first := f.backend.hold("a"), f.dialAs("ioredis")
	first.send("STRLEN a")
	f.eventually("the read is held", func() bool { return f.backend.waiting() > 0 })
	time.Sleep(conn.DefaultPlainWriteTimeout / 2)
	first.send("SET b 1")
	f.eventually("the write has run", func() bool { return f.backend.changesOf("b") > 0 })
	must(t, first.Close())
	f.eventually("the hang-up is seen", func() bool { return f.backend.abandoned() > 0 })
	release()
	again := f.dialAs("ioredis")
	again.send("STRLEN a", "SET b 1")
	again.expect("", resentReply)
}
