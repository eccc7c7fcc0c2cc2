package serve

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// Nobody knows before a script runs whether it pops, and a provisional pop is too slow for one that updates a hot board.
// So a plain script is logged on trial: as any write, which is taken back if it pops. That stops the log for a commit.
// The primary therefore remembers the script, and logs its next calls as provisional pops at once.

// poppers has, by their hashes, how many more calls of some scripts must update without popping before they go on trial again.
type poppers map[uint64]int

const mostPoppers, updatesPerPopper = 1024, 256

func hashOfScript(c *call.Call) uint64 {
	if i := slices.IndexFunc(c.Commands, func(cmd command.Command) bool { return cmd.IsWritingScript() }); i >= 0 {
		return c.Commands[i].ScriptHash()
	}
	return 0
}

// isLikelyToPop is true below level 7, which has no trials, until the script has been seen to update instead.
func (a *admission) isLikelyToPop(c *call.Call) bool {
	left, isKnown := a.poppers[hashOfScript(c)]
	return left > 0 || !isKnown && a.replica.LoggedLevel() < clustermap.Level7
}

// noteConduct follows the run of an entry whose request waits here.
func (a *admission) noteConduct(c *runningCall) {
	conduct := c.Reply.Conduct
	if c.TrialName == nil || conduct == call.Idle {
		return
	}
	script, left := hashOfScript(c.call), updatesPerPopper
	if conduct == call.Updated {
		if left = max(a.poppers[script]-1, 0); c.PopName == nil {
			return
		}
	} else if c.call.IsOnTrial {
		c.PopName = c.TrialName
	}
	if a.poppers == nil || len(a.poppers) >= mostPoppers {
		a.poppers = poppers{}
	}
	a.poppers[script] = left
}
