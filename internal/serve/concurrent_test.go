package serve

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
)

func TestReadPassesItsConnectionsWriteOnlyIfItIsConcurrent(t *testing.T) {
	for name, test := range map[string]struct {
		concurrent bool
		since      uint64
		passes     bool
	}{
		"concurrent":               {true, 2, true},
		"of the write's run":       {true, 1, false},
		"on an ordered connection": {false, 2, false},
	} {
		for _, drafted := range []bool{false, true} {
			_, r := newTestCluster(t)
			r.host.Submit(&call.Request{Conn: 7, Write: true, Payload: []byte("call")})
			read := &call.Request{Conn: 7, Behind: true, Payload: []byte("call")}
			if drafted {
				read = draftedRead(r)
			}
			read.Turn = call.Turn{Refusals: new(call.Refusals), Number: 2, Since: test.since, Declared: true, InRuns: true, Concurrent: test.concurrent}
			r.host.Submit(read)
			if keptDraft := string(read.Reply.Body) == draftedReply; read.Logged == test.passes || keptDraft != (drafted && test.passes) {
				t.Errorf("a read %s: drafted %t, logged %t, draft kept %t", name, drafted, read.Logged, keptDraft)
			}
		}
	}
}
