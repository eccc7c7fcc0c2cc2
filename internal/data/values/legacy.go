package values

import "lanternfall.example/tallow/internal/proto/clustermap"

// This file has the rules that only entries of earlier feature levels follow. Logs and archives hold commands, not their
// results, so an old entry must replay exactly as it first ran, even where that was a mistake.
// The logs in exec/engine/testdata test that.

// Each constant is the feature level at which a rule began. Its comment says what entries of lower levels do instead.
const (
	// A scan's page has no bound on its bytes.
	sinceBoundedPages = clustermap.Level2
	// A restore or a forced recovery always adds its generation to the versions.
	sinceVersionsFollowTime = clustermap.Level2
	// What a job reads does not count toward the limit on visits.
	sinceJobsAreMetered = clustermap.Level3
	// A call is charged even for its longest string of release 0.1.
	sinceLongStringsAreExempt = clustermap.Level3
	// A removal from a sorted set is made in place whenever that is quicker, even if it then meets a limit.
	sinceLargeRemovalsStream = clustermap.Level3
	// The rewrite of a list does not count toward the limit on visits.
	sinceListRewritesAreMetered = clustermap.Level4
	// The records that a change writes anew do not count toward the disk grant.
	sinceRewritesDrawOnGrant = clustermap.Level5
	// A prepared share works by its partition's present settings, not by those of its lock.
	sinceLocksKeepSettings = clustermap.Level5
	// DropReply takes effect at once, and no rollback undoes it.
	sinceDropsWait = clustermap.Level5
	// A restore or a forced recovery gives versions no head start over the time, and none is noted.
	sinceVersionLead = clustermap.Level5
	// A key that is given an expiry which has passed is told without its value.
	sinceEarlyExpiriesKeepValues = clustermap.Level7
	// A call may tell any number of bytes. A notification with a long channel, or beyond mostMessages, is dropped unnoticed.
	sinceTellingIsBounded = clustermap.Level7
	// A new era drops what the outbox still has of the one before the last.
	sinceOutboxesOutlastEras = clustermap.Level7
	// A restore leaves out every key whose expiry has passed.
	sinceRestoresTellExpiries = clustermap.Level7
	// A hash's version does not rise as its fields expire.
	sinceFieldVersions = clustermap.Level5
)
