package driver

import (
	"testing"
	"time"

	turns "lanternfall.example/tallow/internal/proto/call"
)

func TestPlaceInAStreamIsReachedForTwoSlotsOfOnePartition(t *testing.T) {
	f := newFakeCluster(t)
	stream := f.client(Options{QuietAfter: time.Hour}).Stream()
	loaded := send(t, stream, "GET", "routes")
	f.nodes[0].expect("GET routes").reply("$-1")
	receive(t, loaded)
	asked := make(chan call, 16)
	f.setHandler(func(c call) { asked <- c })
	send(t, stream, "BLPOP", "a", "b", 0)
	receive(t, asked)
}

// The client of an edge sends a write again under a new ID, if the old one has expired.
func TestRelayedRunEndsAtARejection(t *testing.T) {
	f := newFakeCluster(t)
	node, stream := f.nodes[0], f.client(Options{QuietAfter: time.Hour}).Stream()
	turn := turns.Turn{Refusals: new(turns.Refusals), Number: 1, Since: 1, Declared: true, InRuns: true}
	first := send(t, stream.InTurn(turn), "ONCE", idNow("a"), "SET", "k", "first")
	turn.Number++
	second := send(t, stream.InTurn(turn), "ONCE", idNow("b"), "SET", "k", "second")
	rejected, behind := node.expect("SET k first"), node.expect("SET k second")
	f.setHandler(func(c call) { c.reply("+OK") })
	rejected.reply("-IDEXPIRED this ID is too old")
	behind.reply("-" + string(errOutOfTurn))
	_ = first.wantError(t, "IDEXPIRED")
	_ = second.wantError(t, string(errOutOfTurn))
}

func TestPopsInDoubtAreFencedFromTheLast(t *testing.T) {
	f := newFakeCluster(t)
	node, stream := f.nodes[0], f.client(Options{QuietAfter: time.Hour}).Stream()
	send(t, stream, "LPOP", "a")
	send(t, stream, "LPOP", "b")
	send(t, stream, "INCR", "n") // it can't be fenced, and so is never sent
	first, second := node.expect("LPOP a"), node.expect("LPOP b")
	first.reply("-UNKNOWN")
	second.reply("-UNKNOWN")
	first, second = node.expect("LPOP a"), node.expect("LPOP b")
	first.reply("-OOM")
	node.expectFence(second)
}
