package serve

import (
	"cmp"
	"fmt"
	"maps"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// In a timedScriptMachine, a script asks about a channel that is named after the time. Once it has the answer, it needs a larger grant.
type timedScriptMachine struct {
	*fencingPrimary
	exceededAt, nextRanAt int64
}

func (m *timedScriptMachine) Apply(_ clustermap.PartitionID, e *call.Entry, c *call.Call, reply *call.Reply, _ *call.Slice) (call.Progress, error) {
	if firstScript(c) == nil {
		return call.Finished, nil
	}
	inputs := cmp.Or(c.Inputs, new(command.ScriptInputs))
	now := cmp.Or(inputs.Now, int64(e.Seq))
	question := command.Question{Name: fmt.Sprint(now)}
	switch _, isAnswered := maps.Collect(inputs.Answers.All())[question]; {
	case m.exceededAt != 0:
		m.nextRanAt = now
		return call.Finished, nil
	case isAnswered:
		m.exceededAt, c.DiskNeed = now, 1
	default:
		reply.Inquiry = &call.Inquiry{Questions: []command.Question{question}, Draw: command.Draw{Now: now}}
	}
	return call.OverGrant, nil
}

func (*timedScriptMachine) DiskClaimOf(c *call.Call) call.DiskClaim {
	return call.DiskClaim{Bytes: c.DiskNeed}
}

// Another client keeps writing, also while the primary waits for its backups to promise the space.
func TestRerunKeepsItsTimeAfterExceedingTheGrant(t *testing.T) {
	m := &timedScriptMachine{fencingPrimary: newFencingPrimary()}
	m.r.host.Machine = m
	m.sendPairs(1)
	var rival *call.Request
	m.run(m.r.host.tuning.Hold, func() {
		m.r.admission.reviewRerun()
		if rival == nil || rival.Logged {
			rival = m.send(&call.Request{Conn: 2}, "INCR", "other")
		}
		m.r.admission.tick()
		m.hearHubs()
	})
	if m.nextRanAt == 0 || m.nextRanAt != m.exceededAt {
		t.Errorf("the script had its answer for time %d, and ran again at %d", m.exceededAt, m.nextRanAt)
	}
	if m.r.admission.rerun.lookup != nil {
		t.Error("its turn has not ended")
	}
}
