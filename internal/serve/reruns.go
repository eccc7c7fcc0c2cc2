package serve

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A rerun is a turn that one call has to itself, because its questions keep changing, as when its channel is named after
// a counter that other calls raise. Those that are likely to do so wait, so that its next run finds the same data as its
// last, and asks what it now has answers to.
type rerun struct {
	lookup *call.SubscriberLookup // nil if no call has the turn
	script command.Digest
	at     clustermap.Position // of its latest entry
}

func digestOf(c *call.Call) (digest command.Digest) {
	if script := firstScript(c); script != nil {
		digest = script.ScriptDigest()
	}
	return digest
}

func needsTurn(p *pending) bool { return p.Lookup != nil && p.Lookup.NeedsTurn }

// noteRerun follows the logging of a request.
func (a *admission) noteRerun(p *pending) {
	if needsTurn(p) {
		a.rerun = rerun{p.Lookup, digestOf(p.Call), p.at}
	}
}

// yieldsToRerun reports whether a prepared request must wait for another's turn to end.
func (a *admission) yieldsToRerun(p *pending) bool {
	turn := &a.rerun
	if turn.lookup == nil || !p.Write || p.Lookup == turn.lookup || settles(p.Request) {
		return false
	}
	return turn.lookup.Runs >= runsUntilAlone || needsTurn(p) || firstScript(p.Call) != nil && digestOf(p.Call) == turn.script
}

// reviewRerun ends a rerun's turn, unless its call waits for something that is sure to come: the hubs' answers, the
// answers to its claim, its commit, or the partition as a whole. Anything else, such as a lock, may in turn be waiting
// for the calls that the rerun holds up.
func (a *admission) reviewRerun() {
	r, turn := a.replica, &a.rerun
	isFirstIn := func(f *flow) bool { return f.requests.Front().Lookup == turn.lookup }
	claimsIn := func(f *flow) bool { return isFirstIn(f) && f.requests.Front().claim.IsAsked() }
	switch {
	case turn.lookup == nil, turn.lookup.Open, turn.at.Epoch == r.Epoch() && turn.at.Seq > r.Applied():
	case slices.ContainsFunc(a.held.ready.Items(), isFirstIn), slices.ContainsFunc(a.held.writers.Items(), isFirstIn):
	case slices.ContainsFunc(a.held.blocked.Items(), claimsIn):
	default:
		*turn = rerun{}
		a.retry()
	}
}
