package script

import "lanternfall.example/tallow/internal/proto/clustermap"

// This file has the rules that only entries of earlier feature levels follow. Logs and archives hold commands, not their
// results, so an old entry must replay exactly as it first ran, even where that was a mistake.
// The logs in exec/engine/testdata test that.

// Each constant is the feature level at which a rule began. Its comment says what entries of lower levels do instead.
const (
	// The compiler misreads a comment that begins like a long one, and can't take very many values in one list. A function with too many
	// upvalues is found only late, and a stack can't grow past its usual slots.
	sinceLargerPrograms = clustermap.Level5
	// Scans, random picks, closures, permission checks and some conversions cost fewer steps, and the pivot of a sort is not counted as
	// memory.
	sinceFullPrices = clustermap.Level5
	// CLUSTER KEYSLOT is refused.
	sinceKeyslot = clustermap.Level5
	// acl_check_cmd allows DROPREPLY to any user with a pattern that matches its key.
	sinceStrictDropReply = clustermap.Level5
	// A script's own error may begin like the refusal of a connection, or of a request ID's date.
	sinceErrorsInviteNoRetry = clustermap.Level7
)

// spendFrom is for a price that came with a feature level.
func (m *machine) spendFrom(level clustermap.Level, steps int) {
	if m.program.level >= level {
		m.spend(steps)
	}
}

// predatesPubSub reports whether the command is PUBSUB, at a level whose scripts and permissions don't have it.
func (m *machine) predatesPubSub() bool {
	return m.command.Spec.DescribesSubscriptions() && m.program.level < clustermap.Level5
}
