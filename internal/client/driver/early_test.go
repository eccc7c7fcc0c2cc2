package driver

import (
	"strings"
	"testing"
	"time"
)

// passLongRead has node 0 answer a stream's second read while the first one's reply is still being fetched.
func passLongRead(t *testing.T, f *fakeCluster, client *Client) (long, short outcome, piece call) {
	calls := make(chan call, 16)
	f.setHandler(func(c call) {
		if c.node.index == 0 {
			calls <- c
		}
	})
	stream := client.Stream()
	long, short = send(t, stream, "LRANGE", "k", 0, -1), send(t, stream, "LINDEX", "k", 0)
	first, second := receive(t, calls), receive(t, calls)
	first.reply("-LONG fetch it")
	second.reply(bulk("old"))
	receive(t, calls).reply(bulk("$3\r\n"))
	return long, short, receive(t, calls)
}

func TestReadRunsAgainWithTheLongReadBeforeIt(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	client := f.client(Options{QuietAfter: time.Minute})
	long, short, piece := passLongRead(t, f, client)
	f.setHandler(func(c call) { c.reply(bulk("new")) })
	piece.hangUp()
	long.wantReply(t, `"new"`)
	short.wantReply(t, `"new"`)
}

func TestReadBehindALongReadKeepsItsReplyPastItsTimeout(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	client := f.client(Options{QuietAfter: time.Minute})
	long, short, piece := passLongRead(t, f, client)
	f.setHandler(func(c call) { c.reply("$-1") })
	client.mu.Lock()
	for _, q := range client.queues {
		q.dropOverdue(now() + 2*client.options.Timeout)
	}
	client.unlock()
	piece.reply(bulk("old\r\n"))
	long.wantReply(t, `"old"`)
	short.wantReply(t, `"old"`)
}

func TestReadRunsAgainWithAnUnansweredReadThatItsReplyPassed(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	stream := f.client(Options{QuietAfter: time.Minute}).Stream()
	long, short := send(t, stream, "LRANGE", "k", 0, -1), send(t, stream, "LINDEX", "k", 0)
	f.nodes[0].expect("LRANGE k 0 -1")
	second := f.nodes[0].expect("LINDEX k 0")
	f.setHandler(func(c call) { c.reply(bulk("new")) })
	second.reply(bulk("old"))
	second.hangUp()
	long.wantReply(t, `"new"`)
	short.wantReply(t, `"new"`)
}

// The connection stays, so the later read's pieces could still be fetched.
func TestReadInPiecesRunsAgainWithAReadThatItPassed(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	stream := f.client(Options{QuietAfter: time.Minute}).Stream().InPieces()
	passed, long := send(t, stream, "LINDEX", "k", 0), send(t, stream, "LRANGE", "k", 0, -1)
	first := f.nodes[0].expect("LINDEX k 0")
	f.nodes[0].expect("LRANGE k 0 -1").reply("-LONG fetch it")
	receive(t, f.probes).reply(bulk(strings.Repeat("x", gatheredBytes)))
	f.setHandler(func(c call) { c.reply(bulk("new")) })
	first.reply("-CLUSTERDOWN not now")
	passed.wantReply(t, `"new"`)
	long.wantReply(t, `"new"`)
	receive(t, f.cancels)
}

func TestRejectedReadReleasesNoReplyPastOneThatRunsAgain(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	stream := f.client(Options{QuietAfter: time.Minute}).Stream()
	passed, rejected, early := send(t, stream, "LINDEX", "k", 0), send(t, stream, "LINDEX", "k", 1), send(t, stream, "LINDEX", "k", 2)
	first, second, third := f.nodes[0].expect("LINDEX k 0"), f.nodes[0].expect("LINDEX k 1"), f.nodes[0].expect("LINDEX k 2")
	f.setHandler(func(c call) { c.reply(bulk("new")) })
	third.reply(bulk("old"))
	first.reply("-CLUSTERDOWN not now")
	second.reply("-NOSCRIPT unknown")
	passed.wantReply(t, `"new"`)
	_ = rejected.wantError(t, "NOSCRIPT")
	early.wantReply(t, `"new"`)
}
