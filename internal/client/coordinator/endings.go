package coordinator

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A hot pivot can't vote. So a command across slots that uses it has the other slots vote, and leaves the rest of its work to the
// Decide: a script from its first command on that slot, and a union or intersection once the other keys have been carried there (G9).

// endsAtPivot reports whether a command across slots must, since it has a key there.
func (a *attempt) endsAtPivot(cmd *command.Command) bool {
	return a.hasHotPivot && a.pivot().isDeferred && slices.ContainsFunc(slices.Collect(cmd.Keys()), a.isInPivot)
}

func (a *attempt) isInPivot(key []byte) bool { return clustermap.SlotOf(key) == a.pivot().slot }

// mayEndIn reports whether a command across slots could leave its work in some slot to the Decide.
func mayEndIn(cmd *command.Command, slot clustermap.Slot) bool {
	return cmd.Spec.Is(command.RunsScript) || gathered[cmd.Spec.Name] && (!cmd.Changes() || clustermap.SlotOf(cmd.Key) == slot)
}

// leaveToPivot adds a command to the Decide. Unless its ending hides it, its reply is that of the command across slots that is being dealt out.
func (a *attempt) leaveToPivot(cmd *command.Command, ending twophase.Ending) {
	pivot := a.pivot()
	ending.Command = len(pivot.calls)
	a.endings = append(a.endings, ending)
	if number := a.queueIn(pivot, cmd); !ending.IsUnshown {
		a.leftToPivot = &reply{call: number}
	}
}

// leavesKnownBoard precedes a program. It reports whether that has a hot board which must first become its pivot, and then sees to that.
func (a *attempt) leavesKnownBoard() bool {
	if a.hasHotPivot || a.convoy != nil {
		return false
	}
	for i := range a.Commands {
		for key := range a.Commands[i].Keys() {
			if slot := clustermap.SlotOf(key); a.Boards.isHot(key, a.began) && !a.locksInAnyOrder(slot) {
				a.movePivot(a.shareOf(key))
				return true
			}
		}
	}
	return false
}
