package replica

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

func TestBackupAcceptsOnlyADraftOfAStateThatThePrimaryHad(t *testing.T) {
	const usual = "nothing happens"
	for name, meanwhile := range map[string]func(*replica, *call.Request){
		usual:                         func(*replica, *call.Request) {},
		"it has no index":             func(_ *replica, q *call.Request) { q.Index = call.ReadIndex{} },
		"it ran before its index":     func(_ *replica, q *call.Request) { q.Index.Seq++ },
		"it ran ahead of the primary": func(_ *replica, q *call.Request) { q.Draft.At.Seq++ },
		"its index is of old":         func(_ *replica, q *call.Request) { q.Index.Epoch-- },
		"the copy is damaged":         func(r *replica, _ *call.Request) { r.damaged = true },
		"the level is too low":        func(r *replica, _ *call.Request) { r.host.settings.Level = clustermap.Level3 },
		"its own read is held": func(r *replica, _ *call.Request) {
			r.host.Submit(&call.Request{Conn: 7, AtBackup: true, Payload: []byte("call")})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := newClusterWithTime(t)
			r := c.standby.host.replicas[0]
			r.host.settings.Level = clustermap.Level4
			question := &call.Request{AtBackup: true, AsksIndex: true}
			r.host.Submit(question)
			for range 4 { // no time passes, so nothing may linger
				c.round(c.standby)
			}
			if question.Outcome != call.Done {
				t.Fatalf("the question's outcome is %d", question.Outcome)
			}
			request := draftedRead(r)
			request.AtBackup, request.Index = true, question.Index
			meanwhile(r, request)
			r.host.Submit(request)
			if accepted := string(request.Reply.Body) == draftedReply && request.Outcome == call.Done; accepted != (name == usual) {
				t.Errorf("accepted is %t", accepted)
			}
		})
	}
}
