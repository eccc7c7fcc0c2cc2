package engine

import (
	"bytes"
	"slices"

	"lanternfall.example/tallow/internal/data/values"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/proto/twophase"
)

// This file has the rules that only entries of earlier feature levels follow. Logs and archives hold commands, not their
// results, so an old entry must replay exactly as it first ran, even where that was a mistake.
// The logs in testdata/logs test that.

// Each constant is the feature level at which a rule began. Its comment says what entries of lower levels do instead.
const (
	// The horizon of request IDs only moves forward, even if the clock is set back.
	sinceIDsFollowClock = clustermap.Level2
	// IFVERSION guards only its own command in a block, and a failed WATCH is remembered under the request ID.
	sinceGuardsCoverBlock = clustermap.Level2
	// A block's request ID is remembered only in the scope of its first key.
	sinceKeySetIDs = clustermap.Level2
	// A refusal is not stored under its request ID, not even that of a read.
	sinceRefusalsAreStored = clustermap.Level2
	// No stored reply is kept out of backups.
	sincePrivateReplies = clustermap.Level2
	// A restore keeps the partition's request IDs.
	sinceRestoresClearIDs = clustermap.Level2
	// A flush fails every WATCH, even of a key that was absent.
	sinceFlushesListKeys = clustermap.Level2
	// The stored reply of a SORT that only reads goes into backups.
	sincePrivateSorts = clustermap.Level3
	// A limit that stops a block's later command is remembered under the request ID, as if the block had run.
	sinceLimitsAreForgotten = clustermap.Level4
	// A partition does not note how far its versions are ahead of its time.
	sinceVersionLead = clustermap.Level5
	// A write that has met a lock still draws on the disk grant. See confirmStop.
	sinceLockSkipsGrant = clustermap.Level5
	// A vote for a block across slots holds at any time.
	sinceVotesHaveSpans = clustermap.Level5
	// A prepared share may store only what is left of the disk grant, however little that is.
	sinceSharesMayRewrite = clustermap.Level5
	// A read-only script may publish in a call that writes.
	sinceReadsCannotPublish = clustermap.Level5
	// A script's steps and replies do not count toward the limits of its call.
	sinceScriptsShareLimits = clustermap.Level5
	// The writes in the log behind a script run even if that meets a limit.
	sinceLimitsStopScripts = clustermap.Level5
	// A NOSCRIPT is stored like any refusal, so a resend with the script's text gets it too.
	sinceNoscriptIsApart = clustermap.Level6
	// The writes in the log behind a resend run even if that is refused.
	sinceRefusedResendsStop = clustermap.Level6
	// Every prepared share votes, and has its keys to itself.
	sinceOpenShares = clustermap.Level6
	// All open shares of a pivot may hold a key together, whatever their commands.
	sinceSharesMayBeAlone = clustermap.Level7
	// The Decide of a block that only reads runs again if it is repeated, and leaves another commit record.
	sinceReadsCommitOnce = clustermap.Level7
	// A pivot's write may count as of an instant before its Decide, so a reader in between misses it. See trial.go.
	sincePivotsWriteOnTime = clustermap.Level6
	// See stackAtLevel5.
	sinceOwnTimesInStacks = clustermap.Level6
	// An entry of settings ages the request IDs before it takes effect.
	sinceIDHolds = clustermap.Level6
	// A feed shows the first value of a key that MSET names twice.
	sinceLastMentionsAreFed = clustermap.Level7
	// A new key that is set with an expiry which has passed leaves no record in a feed.
	sinceLateTimersFire = clustermap.Level7
	// The scratch keys of release 0.4 are told like any other.
	sinceOldScratchIsHidden = clustermap.Level7
	// A node's pop that has run without its verdict leaves no record.
	sinceSweptPopsAreNoted = clustermap.Level6
	// A request ID's record answers any user, and its fingerprint has the keys that scripts were given without declaring them.
	sinceIDsHaveOwners = clustermap.Level7
	// A step of the clocks ages kept IDs.
	sinceKeptIDsAgeAsKeys = clustermap.Level7
	// The referral of a kept ID, or the record of one of its parts, lasts only for the KEEP of the attempt that has stored it.
	sinceReferralsLast = clustermap.Level7
	// The replies that a pivot's share has on the way to its block's count toward the limit of a kept ID.
	sinceOnlyStoredRepliesCount = clustermap.Level7
	// A kept ID remembers that a function was not found, and in a block that a script was not.
	sinceReceiptsAwaitScripts = clustermap.Level7
	// A node's pop that has run without its verdict leaves no record on a full disk.
	sinceSweptPopsNeedNoSpace = clustermap.Level7
	// See isRevocableAtLevel6. No script is put on trial.
	sinceRunsTellPops = clustermap.Level7
)

// noteLevelsLeft carries over what a partition has noted about its old levels into its next settings, and adds to that as it leaves one.
func noteLevelsLeft(p *values.Partition, tx *values.Tx, next *clustermap.Settings) {
	last := p.Settings()
	if last.Level < clustermap.Level2 {
		next.LastOldVersion = p.Version()
	}
	next.Level4Ended, next.OldHashVersion, next.HashesAgreed = last.Level4Ended, last.OldHashVersion, last.HashesAgreed
	if last.Level == clustermap.Level4 && next.Level > last.Level {
		next.Level4Ended, next.OldHashVersion = p.State().OwnTime, tx.ReserveForOldHashes()
	}
}

// confirmStop keeps the primary from restarting writes that will run. Below Level5, a
// script that has drawn on the grant before it meets a lock is undone and stops nothing.
func (x *execution) confirmStop() {
	if x.overGrant && x.tx.Settings().DiskGrant.StoppedAt == 0 {
		x.overGrant, x.metLock = false, x.reply != nil
	}
}

// isRevocableAtLevel6 goes by the reply alone, since the primary has judged the call by its text. A call with inputs is final, and so is a GETSET that finds nothing.
func (x *execution) isRevocableAtLevel6() bool {
	c, reply := x.call, x.out.Body
	hasData := !resp.IsNull(reply) && !resp.IsError(reply) && (x.scriptHasPopped || !resp.IsInt(reply))
	if hasData && !c.IsBlock && x.scope.Level() >= clustermap.Level6 {
		hasData = !bytes.Equal(reply, c.Commands[0].ReplyIfAbsent())
	}
	return hasData && c.Inputs == nil && x.fitsLock()
}

// popsAtLevel6 takes any word GET among the options of SET for that option.
func popsAtLevel6(cmd *command.Command) bool {
	return cmd.Pops() || cmd.Spec.Is(command.OptionReturnsData) && cmd.Takes()
}

// stackAtLevel5 is stack for the entries of release 0.4, in which a whole stack of provisional pops runs at the time of its first.
// A later pop can then find a key that has expired. So this release logs no stack below level 6.
func (x *execution) stackAtLevel5(under []*twophase.Lock, lock *twophase.Lock) (isSure bool) {
	lock.OwnTime, lock.SetBack, lock.Clock = under[0].OwnTime, under[0].SetBack, under[0].Clock
	if !slices.ContainsFunc(under, func(other *twophase.Lock) bool { return other.OwnTime != lock.OwnTime }) {
		lock.Work, isSure = x.rehearse(under, lock)
	}
	return isSure
}
