package driver

import (
	"context"
	"strings"
	"testing"
)

func TestPopThatWasSentOutlastsItsContext(t *testing.T) {
	for _, scene := range []struct {
		line  string
		noIDs bool
	}{{"LPOP k", false}, {"LPOP k", true}, {"EVAL k 1 k", false}, {"FCALL k 1 k", true}} {
		for _, hasRun := range []bool{false, true} {
			f := newFakeCluster(t)
			node, c := f.nodes[0], f.client(Options{QuietAfter: longestRun, NoRequestIDs: scene.noIDs})
			ctx, cancel := context.WithCancel(t.Context())
			popped := make(outcome, 1)
			go func() { popped.Receive(c.Do(ctx, strings.Fields(scene.line))) }()
			pop := node.expect(scene.line)
			cancel()
			fence := node.expectFence(pop)
			if !hasRun {
				fence.reply(":1")
				_ = popped.wantError(t, "UNKNOWN")
				continue
			}
			fence.reply("-IDREUSED")
			node.expect(strings.Join(pop.args, " ")).reply("+job")
			popped.wantReply(t, "+job")
		}
	}
}

func TestCloseWaitsForThePopsThatAreUnderWay(t *testing.T) {
	f := newFakeCluster(t)
	c := f.client(Options{QuietAfter: longestRun})
	popped := send(t, c.Caller, "LPOP", "k")
	pop := f.nodes[0].expect("LPOP k")
	waited := send(t, c.Caller, "BLPOP", "q", "0")
	round := receive(t, f.probes)
	go c.Close()
	receive(t, f.cancels)
	_ = send(t, c.Caller, "LPOP", "k").wantError(t, ErrClosed.Error())
	round.reply(":7")
	pop.reply("+job")
	popped.wantReply(t, "+job")
	waited.wantReply(t, ":7")
}
