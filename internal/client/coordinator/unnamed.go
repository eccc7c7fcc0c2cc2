package coordinator

import (
	"slices"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// A script within one slot may use keys that it does not declare, and a share may use only those that it has locked.
// So the vote names the first key that is lacking, and the share votes again with that one too.

// mostUnnamedInPivot bounds those rounds for a pivot, which needs none if it is left unlocked.
const mostUnnamedInPivot = 4

func (s *share) runsScript() bool {
	return slices.ContainsFunc(s.calls, func(i int) bool { return s.attempt.calls[i].Spec.Is(command.RunsScript) })
}

// mayLackKey reports whether a refusal may be for want of a key. Only a Prepare with its block's time is told which.
func (s *share) mayLackKey(vote twophase.Answer) bool {
	isLimitOrWatch := command.RefusalIn(vote.Reply) == command.Withheld || !resp.IsError(vote.Reply)
	return !isLimitOrWatch && !s.isDeferred && !s.knowsTime && vote.Span.From != 0 && s.runsScript()
}

// addUnnamed has this and later attempts lock the key that a vote lacks.
func (a *attempt) addUnnamed(s *share, key []byte) {
	if s == a.pivot() && !s.mustLock && len(a.unnamed[s.slot]) >= mostUnnamedInPivot {
		a.retrySparingPivot()
		return
	}
	if a.waits++; a.waits > maxWaits {
		a.noteRefusal(errorReply(errTooManyWaits))
		return
	}
	if a.unnamed == nil {
		a.unnamed = map[clustermap.Slot][][]byte{}
	}
	a.unnamed[s.slot], s.isStale = append(a.unnamed[s.slot], key), true
}
