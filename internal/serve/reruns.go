package serve

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A rerun is the turn of a call whose questions keep changing, as when its channel is named after a counter.
// Its likely rivals wait, so that it finds the data that its last questions came from.
type rerun struct {
	census *call.Census // nil if no call has the turn
	script command.Digest
	at     clustermap.Position // of its latest entry
}

func digestOf(c *call.Call) (digest command.Digest) {
	if script := firstScript(c); script != nil {
		digest = script.ScriptDigest()
	}
	return digest
}

func needsTurn(p *pending) bool { return p.Census != nil && p.Census.NeedsTurn }

// noteRerun follows the logging of a request.
func (a *admission) noteRerun(p *pending) {
	if needsTurn(p) {
		a.rerun = rerun{p.Census, digestOf(p.Call), p.at}
	}
}

// yieldsToRerun reports whether a prepared request must wait for another's turn to end.
func (a *admission) yieldsToRerun(p *pending) bool {
	turn := &a.rerun
	if turn.census == nil || !p.Write || p.Census == turn.census || settles(p.Request) {
		return false
	}
	return turn.census.Runs >= runsUntilAlone || needsTurn(p) || firstScript(p.Call) != nil && digestOf(p.Call) == turn.script
}

// reviewRerun follows the flows' turns. It ends the rerun, unless that waits for the hubs, the answers to its claim, its commit or the whole partition.
// Anything else that it waits for, such as a lock, may be waiting for its rivals.
func (a *admission) reviewRerun() {
	r, turn := a.replica, &a.rerun
	isFirstIn := func(f *flow) bool { return f.requests.Front().Census == turn.census }
	claimsIn := func(f *flow) bool { return isFirstIn(f) && f.requests.Front().claim.IsAsked() }
	switch {
	case turn.census == nil, turn.census.Open, turn.at.Epoch == r.Epoch() && turn.at.Seq > r.Applied():
	case slices.ContainsFunc(a.held.ready.Items(), isFirstIn), slices.ContainsFunc(a.held.writers.Items(), isFirstIn):
	case slices.ContainsFunc(a.held.blocked.Items(), claimsIn):
	default:
		*turn = rerun{}
		a.retry()
	}
}
