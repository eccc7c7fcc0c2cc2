package coordinator

import (
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A node that can't lock a share advises making it the pivot's. Only the coordinator can see when that would not help.

const cureInAnyOrder = "a command or script whose own keys span slots would lock that slot in any order: " +
	"give its keys one {hash tag}, or replace it with commands of one slot each"

const errLocksHotBoard = command.ErrLocksHotBoard + cureInAnyOrder

// locksInAnyOrder reports whether a command across slots would lock a slot even as the pivot.
func (t *Transaction) locksInAnyOrder(slot clustermap.Slot) bool {
	return slices.ContainsFunc(t.Commands, func(cmd command.Command) bool { return spansSlot(&cmd, slot) && !mayEndIn(&cmd, slot) })
}

func spansSlot(cmd *command.Command, slot clustermap.Slot) bool {
	return cmd.SpansSlots() && slices.ContainsFunc(slices.Collect(cmd.Keys()), func(key []byte) bool { return clustermap.SlotOf(key) == slot })
}

// isLockedInAnyOrder is for a slot that is not hot. It also looks at the commands that have yet to be dealt out.
func (s *share) isLockedInAnyOrder() bool {
	return s.mustLock || slices.ContainsFunc(s.attempt.Commands, func(cmd command.Command) bool { return spansSlot(&cmd, s.slot) })
}

// withCure returns a refusal of the share, with advice that works.
func (s *share) withCure(refusal []byte) []byte {
	if reason, advisesOrder := strings.CutSuffix(resp.ErrorMessage(refusal), twophase.Cure); advisesOrder && s.isLockedInAnyOrder() {
		return resp.AppendError(nil, reason+cureInAnyOrder)
	}
	return refusal
}
