package engine_test

import (
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
)

func init() {
	addCostliest(map[string]string{
		"blpop":      "{t}hugelist 1 | ABSENT 1",
		"brpop":      "{t}list 1000000",
		"blmpop":     "1 1 {t}list RIGHT COUNT SIZE | 1 SIZE ABSENT LEFT",
		"blmove":     "{t}list {t}list LEFT RIGHT 1 | {t}hugelist {t}new LEFT RIGHT 1",
		"brpoplpush": "{t}list {t}new 1",
		"bzpopmin":   "{t}board 1 | ABSENT 1",
		"bzpopmax":   "{t}board 1",
		"bzmpop":     "1 1 {t}board MIN COUNT HALF",
	})
	timeout := func(g *generator, _ []string) string {
		return g.oneOf(words("0", "1", "1", "0.01", "1e3", "5", "0.0001", "2", "3", "-1", "soon", "", "inf", "nan", "1e17", "0x10"))
	}
	placeholders[groupWord{"list", "timeout"}], placeholders[groupWord{"sorted-set", "timeout"}] = timeout, timeout
}

func TestTheReplyOfAnEmptyPollIsKnownWithoutRunningIt(t *testing.T) {
	t.Parallel()
	n := newNode(t, engine.Options{})
	g := newGenerator(*seedFlag, 8, func(spec *command.Spec) bool { return (&command.Command{Spec: spec}).IsPoll() })
	known := map[*command.Spec]bool{}
	for range 20_000 {
		cmd, err := parse(g.command())
		if err != nil || cmd.ReplyIfAbsent() == nil {
			continue
		}
		known[cmd.Spec] = true
		var reply call.Reply
		n.apply(n.nextEntry(cmd.AppendPayload(nil)), &reply)
		if string(reply.Body) != string(cmd.ReplyIfAbsent()) {
			t.Fatalf("%q replies %q, not %q", cmd.Args, reply.Body, cmd.ReplyIfAbsent())
		}
	}
	if len(known) != len(g.specs) {
		t.Errorf("only %d of %d polls had a known reply", len(known), len(g.specs))
	}
}
