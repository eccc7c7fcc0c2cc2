package coordinator

import (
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

// isLockedInAnyOrder also looks at the commands that have yet to be dealt out.
func (s *share) isLockedInAnyOrder() bool {
	for _, cmd := range s.attempt.Commands {
		if !cmd.SpansSlots() {
			continue
		}
		for key := range cmd.Keys() {
			if clustermap.SlotOf(key) == s.slot {
				return true
			}
		}
	}
	return s.mustLock
}

// withCure returns a refusal of the share, with advice that works.
func (s *share) withCure(refusal []byte) []byte {
	if reason, advisesOrder := strings.CutSuffix(resp.ErrorMessage(refusal), twophase.Cure); advisesOrder && s.isLockedInAnyOrder() {
		return resp.AppendError(nil, reason+cureInAnyOrder)
	}
	return refusal
}
