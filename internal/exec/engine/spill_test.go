package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/data/records"
	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// burst sets room aside for all its writes before it applies any, as a primary may.
func (n *node) burst(buffers *budget.Budget, lines ...string) (requests []*call.Request) {
	for _, line := range lines {
		request := &call.Request{Write: true, Payload: payloadOf(n, line), Allowance: &call.Allowance{Budget: buffers}}
		if cmd, _ := parse(strings.Fields(line)); !strings.Contains(line, ";") {
			request.Payload = cmd.AppendPayload(nil)
		}
		c := n.prepare(request.Payload)
		n.onCore(func() { request.ReserveReply(n.engine.ReplyBytes(testPartition, c)) })
		requests = append(requests, request)
	}
	for _, request := range requests {
		n.apply(n.nextEntry(request.Payload), &request.Reply)
		request.ChargeReply()
	}
	return requests
}

// newUnevenNode has collections of many short elements, and a few that are far longer.
func newUnevenNode(t *testing.T, files vfs.FS) *node {
	n := newNode(t, engine.Options{Store: records.Options{FS: files}})
	long := func(i int) string { return fmt.Sprint(i, strings.Repeat("x", 10_000*(1+i%20))) }
	n.fill("RPUSH", "{t}list", 20_000, func(int) []string { return []string{"x"} })
	n.fill("RPUSH", "{t}list", 100, func(i int) []string { return []string{long(i)} })
	n.fill("ZADD", "{t}board", 5000, func(i int) []string { return []string{"0", playerName(i)} })
	n.fill("ZADD", "{t}board", 20, func(i int) []string { return []string{fmt.Sprint(i, ".5"), long(i)} })
	return n
}

func TestBurstOfPopsFromUnevenCollectionsStaysWithinTheBuffers(t *testing.T) {
	t.Parallel()
	const limit = 1 << 20
	lines := []string{
		"RPOP {t}list 20", "RPOP {t}list", "LMPOP 2 {t}absent {t}list RIGHT COUNT 19", "ZPOPMAX {t}board 20",
		once("a", "RPOP {t}list 20"), once("a", "RPOP {t}list 20"),
		"LRANGE {t}list 0 2000; RPOP {t}list 20; ZRANGE {t}board 0 -1; LRANGE {t}list 0 2000; INCR {t}list",
		"RPOP {t}list 20; LRANGE {t}list 0 -1",
	}
	files, buffers := vfs.NewMem(), budget.New(limit)
	crowded, roomy := newUnevenNode(t, files), newUnevenNode(t, vfs.NewMem())
	got, want := crowded.burst(buffers, lines...), roomy.burst(budget.New(1<<30), lines...)
	if used := buffers.Used(); used > 2*limit { // open ranges take some
		t.Errorf("the replies take %d bytes", used)
	}
	for i, line := range lines {
		crowded.check(crowded.readPieces(&got[i].Reply, -1))
		roomy.check(roomy.readPieces(&want[i].Reply, -1))
		for _, protocol := range []resp.Protocol{resp.RESP2, resp.RESP3} {
			if string(resp.Render(nil, got[i].Reply.Body, protocol)) != string(resp.Render(nil, want[i].Reply.Body, protocol)) {
				t.Errorf("the reply to %s differs in RESP%d", line, protocol)
			}
		}
	}
	if crowded.digest() != roomy.digest() || roomy.engine.Stats().SpilledReplies > 0 {
		t.Error("the stores differ, or a reply was spilled that had room")
	}
	awaitNoSpills(t, files)
}

func awaitNoSpills(t *testing.T, files vfs.FS) {
	testcluster.Eventually(t, func() error {
		if names, err := files.List("store/staging"); err != nil || len(names) > 0 {
			return fmt.Errorf("%q are left (%w)", names, err)
		}
		return nil
	})
}

func TestReplyThatTheDiskDoesNotTakeIsStillDelivered(t *testing.T) {
	t.Parallel()
	files := vfs.NewMem()
	n := newUnevenNode(t, files)
	n.check(files.RemoveAll("store/staging"))
	if reply := n.finish(&n.burst(budget.New(0), "RPOP {t}list 20")[0].Reply); len(reply.Elements) != 20 {
		t.Errorf("got %.100s", reply)
	}
}

func TestPopThatIsCancelledAtAnyPauseLeavesNoSpill(t *testing.T) {
	t.Parallel()
	files := vfs.NewMem()
	n := newUnevenNode(t, files)
	payload := payloadOf(n, once("a", "RPOP {t}list 20"))
	for waits, progress := 1, call.Paused; progress.Unfinished(); waits++ {
		request := &call.Request{Allowance: &call.Allowance{Budget: budget.New(0)}}
		request.ReserveReply(0)
		c, entry, woken := n.prepare(payload), n.nextEntry(payload), make(chan struct{}, 1)
		slice := call.Slice{Time: patience, Wake: func() { woken <- struct{}{} }}
		for left := waits; left > 0 && progress.Unfinished(); left-- {
			n.onCore(func() {
				var err error
				progress, err = n.engine.Apply(testPartition, &entry, c, &request.Reply, &slice)
				n.check(err)
			})
			if left > 1 && progress == call.Waiting {
				<-woken
			}
		}
		n.onCore(func() { n.engine.Cancel(testPartition); request.DiscardReply() })
	}
	if n.engine.Stats().SpilledReplies == 0 {
		t.Error("no reply was spilled")
	}
	awaitNoSpills(t, files)
}

func TestSpilledRepliesHoldBackNewPopsUntilTheyAreRead(t *testing.T) {
	t.Parallel()
	n, buffers := newUnevenNode(t, vfs.NewMem()), budget.New(0)
	buffers.Add(31 << 20) // which is just short of an overrun
	startsPop := func() bool { return (&call.Request{Allowance: &call.Allowance{Budget: buffers}}).ReserveReply(1) }
	pop := n.burst(buffers, "RPOP {t}list 20")[0]
	if pop.Reply.More == nil || startsPop() {
		t.Error("the reply was not spilled, or holds back nothing")
	}
	if n.finish(&pop.Reply); !startsPop() {
		t.Error("a pop waits for a reply that has been read")
	}
}
