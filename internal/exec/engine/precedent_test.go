package engine_test

import (
	"fmt"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/exec/engine"
	"lanternfall.example/tallow/internal/proto/call"
)

func TestWriteBehindALikeOneIsStillJudgedByItsIDAndItsTurn(t *testing.T) {
	n := newNode(t, engine.Options{})
	roomy, full := space(1<<40), call.Capacity{Growth: -1, Spare: 1 << 30}
	for _, step := range []struct {
		why, line       string
		turn            uint64
		backups         *call.Capacity
		diskNeed        int64
		admitted, grant bool
	}{
		{"the first", "ZINCRBY board 1 ann", 1, &roomy, 0, true, true},
		{"its like", "ZINCRBY board 2 bob", 1, &roomy, 0, true, false},
		{"one dated ahead", fmt.Sprint("ONCE ", n.now+3_600_000, "-a ZINCRBY board 1 ann"), 1, &roomy, 0, false, false},
		{"one that has exceeded a grant", "ZINCRBY board 1 ann", 1, &roomy, 1 << 20, true, true},
		{"one behind a raised grant", "ZINCRBY board 1 ann", 1, &roomy, 0, true, true},
		{"one in the next turn", "ZINCRBY board 1 ann", 2, &full, 0, false, false},
		{"one behind a refusal", "ZINCRBY board 1 ann", 2, &full, 0, false, false},
	} {
		cmd, err := parse(strings.Fields(step.line))
		n.check(err)
		c := n.prepare(cmd.AppendPayload(nil))
		c.Turn, c.Backups, c.DiskNeed, c.Unapplied = step.turn, step.backups, step.diskNeed, 1
		n.onCore(func() {
			if admitted := n.engine.Admit(testPartition, c, n.now, new(call.Reply)); admitted != step.admitted || (c.Grant != nil) != step.grant {
				t.Errorf("%s: admitted %t, with grant %x", step.why, admitted, c.Grant)
			}
		})
	}
}
