package replica

import (
	"cmp"
	"fmt"
	"maps"
	"testing"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/testing/knownbug"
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
	briefing := cmp.Or(c.Briefing, new(command.Briefing))
	now := cmp.Or(briefing.Now, int64(e.Seq))
	question := command.Question{Name: fmt.Sprint(now)}
	switch _, isAnswered := maps.Collect(briefing.Answers.All())[question]; {
	case m.exceededAt != 0:
		m.nextRanAt = now
		return call.Finished, nil
	case isAnswered:
		m.exceededAt = now
	default:
		reply.Inquiry = &call.Inquiry{Questions: []command.Question{question}, Draw: command.Draw{Now: now}}
	}
	return call.OverGrant, nil
}

func TestOpenBugRerunLosesItsTimeAfterExceedingTheGrant(t *testing.T) {
	m := &timedScriptMachine{fencingPrimary: newFencingPrimary()}
	m.r.host.Machine = m
	m.sendPairs(1)
	m.run(200*stepTime, m.hearHubs)
	var symptom error
	if m.nextRanAt == 0 {
		t.Fatal("the script did not run again")
	} else if m.nextRanAt != m.exceededAt {
		symptom = fmt.Errorf("the script had its answer for time %d, and ran again at %d", m.exceededAt, m.nextRanAt)
	}
	knownbug.Expect(t, "U43", symptom)
}
