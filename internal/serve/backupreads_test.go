package serve

import (
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
)

func TestABusyBackupSendsNoReadToItsPrimary(t *testing.T) {
	for hasIndex, want := range map[bool]call.Outcome{true: call.Done, false: call.Moved} {
		c, _ := newTestCluster(t)
		h := c.nodes[2].host
		read := &call.Request{Conn: 1, AtBackup: true, Payload: []byte("call")}
		if hasIndex {
			question := &call.Request{AtBackup: true, AsksIndex: true}
			h.Submit(question)
			for range 4 {
				c.turns(3, 1)
			}
			read.Index = question.Index
		}
		h.startPeriod(0) // it has no time left
		if h.Submit(read); read.Outcome != 0 {
			t.Fatal("the read did not wait")
		}
		h.pass(h.tuning.Resend)
		h.partition(0).admission.retry()
		if c.turns(3); read.Outcome != want {
			t.Errorf("with an index: %v; the read's outcome is %d", hasIndex, read.Outcome)
		}
	}
}
