package serve

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
)

func TestBackupAcceptsOnlyASpeculationOfAStateThatThePrimaryHad(t *testing.T) {
	const usual = "nothing happens"
	for name, meanwhile := range map[string]func(*partition, *call.Request){
		usual:                         func(*partition, *call.Request) {},
		"it has no index":             func(_ *partition, q *call.Request) { q.Index = call.ReadIndex{} },
		"it ran before its index":     func(_ *partition, q *call.Request) { q.Index.Seq++ },
		"it ran ahead of the primary": func(_ *partition, q *call.Request) { q.Speculation.At.Seq++ },
		"its index is of old":         func(_ *partition, q *call.Request) { q.Index.Epoch-- },
		"the copy is damaged":         func(r *partition, _ *call.Request) { r.host.Distrust(r.id) },
		"its own read is held": func(r *partition, _ *call.Request) {
			r.host.Submit(&call.Request{Conn: 7, AtBackup: true, Payload: []byte("call")})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := newTestCluster(t)
			r := c.nodes[2].host.partition(0)
			question := &call.Request{AtBackup: true, AsksIndex: true}
			r.host.Submit(question)
			for range 4 { // no time passes, so nothing may linger
				c.turns(3, 1)
			}
			if question.Outcome != call.Done {
				t.Fatalf("the question's outcome is %d", question.Outcome)
			}
			request := speculativeRead(r)
			request.AtBackup, request.Index = true, question.Index
			meanwhile(r, request)
			r.host.Submit(request)
			if accepted := string(request.Reply.Body) == speculativeReply && request.Outcome == call.Done; accepted != (name == usual) {
				t.Errorf("accepted is %t", accepted)
			}
		})
	}
}
