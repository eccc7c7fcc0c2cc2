package serve

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
)

// Only its run shows whether a script feeds a waiter, so a key with an idle worker would take one script in each commit.
// Most scripts feed nobody. Where the last few have not, the next ones are logged at once, each behind a barrier:
// an entry that stops the log if the scripts before it have filled an awaited key after all.

const (
	// quietRuns is how many writes in a row must have fed nobody. A stop costs the whole partition a commit.
	quietRuns = 4
	// mostBarrierKeys bounds what a barrier looks up.
	mostBarrierKeys = 16
)

// isPlainScript reports whether a call runs a script, and takes effect at its own entry.
func isPlainScript(p *pending) bool {
	return p.Write && p.PopName == nil && p.Call.Step == nil && p.Call.RunsScripts()
}

// joinsScripts reports whether a request may follow the scripts for which a cluster waits. That ends
// when the first of them has been applied, so that other requests get their turn.
func (a *admission) joinsScripts(k *keyCluster, p *pending) bool {
	r := a.replica
	return k.firstScript > r.Applied() && k.quietRuns >= quietRuns && len(k.ready) <= mostBarrierKeys && len(k.woken)+len(k.arrivals) == 0 &&
		isPlainScript(p) && r.LoggedLevel() >= clustermap.Level7
}

// logBarriers precedes the logging of a request.
func (a *admission) logBarriers(p *pending) {
	if !isCommand(p.Call) || !isPlainScript(p) {
		return
	}
	var joined []*keyCluster
	for _, l := range a.waiters.awaitedLines(&p.Call.Call) {
		if k := l.keyCluster(); a.joinsScripts(k, p) && !slices.Contains(joined, k) {
			keys := make([]string, len(k.ready))
			for i, ready := range k.ready {
				keys[i] = ready.key
			}
			a.replica.Propose(call.BarrierPayload(uint64(a.replica.End().Seq+1-k.firstScript), keys))
			joined = append(joined, k)
		}
	}
}
