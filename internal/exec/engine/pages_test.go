package engine_test

import (
	"fmt"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

func TestLongestPageIsBuiltWholeUnderTheLowestLimits(t *testing.T) {
	n := newBlankNode(t, engine.Options{})
	lowest := (&clustermap.Map{Level: clustermap.NewestLevel, Nodes: []*clustermap.Node{{Memory: 1}}}).Settings()
	n.apply(n.nextEntry(call.SettingsPayload(lowest)), nil)
	for i := range command.MostPageMembers {
		n.call("ZADD", "board", "-1.2345678901234567e+300", fmt.Sprintf("%0*d", command.MaxMemberBytes, i))
	}
	page, err := parse([]string{"ZREVRANGE", "board", "0", fmt.Sprint(command.MostPageMembers - 1), "WITHSCORES"})
	n.check(err)
	payload := page.AppendPayload(nil)
	read, logged := &call.Reply{Whole: true}, &call.Reply{Whole: true}
	prepared := n.prepare(payload)
	n.onCore(func() { n.readWhole(testPartition, prepared, n.now, read) })
	n.apply(n.nextEntry(payload), logged)
	for _, reply := range []*call.Reply{read, logged} {
		if reply.More != nil || len(reply.Body) > page.MostPageBytes() {
			t.Errorf("the reply is streamed, or its %d bytes pass the bound", len(reply.Body))
		}
		if got := n.finish(reply); len(got.Elements) != command.MostPageMembers {
			t.Errorf("got %.100s", got)
		}
	}
}
