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
		for _, speculative := range []bool{false, true} {
			_, r := newTestCluster(t)
			r.host.Submit(&call.Request{Conn: 7, Write: true, Payload: []byte("call")})
			read := &call.Request{Conn: 7, Behind: true, Payload: []byte("call")}
			if speculative {
				read = speculativeRead(r)
			}
			read.Turn = call.Turn{Refusals: new(call.Refusals), Number: 2, Since: test.since, Declared: true, InRuns: true, Concurrent: test.concurrent}
			r.host.Submit(read)
			if keptSpeculation := string(read.Reply.Body) == speculativeReply; read.Logged == test.passes || keptSpeculation != (speculative && test.passes) {
				t.Errorf("a read %s: speculative %t, logged %t, speculation kept %t", name, speculative, read.Logged, keptSpeculation)
			}
		}
	}
}
