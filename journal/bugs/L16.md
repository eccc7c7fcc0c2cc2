# L16: a committed share may not do what it voted

**Found by** the review of c65b260, from reading.

**How it showed.** Reproduced in the engine. A block voted on `SPOP` of 33,000 members, the smallest node's memory changed, and the Finish removed other members than the reply had named.

**Cause.** A lock keeps the settings of its Prepare, but three places read the partition's: the choice of a job for a large pop, the same for a large removal from a sorted set, and the feature level that handlers follow.
Also, the recipes that carry a value between slots ignored an error in filling their scratch key, so an `LMOVE` would have lost its element. No trigger is known for that.

**Fix.** From level 5 those places follow the lock, through `Tx.Rules`. Any error in carrying a value fails its command, which is undone.

A committed share that fails all the same is now logged as an error. It does not stop the replica, as was proposed. Only the primary has voted, so no replica can tell a bug from a client that commits a share whose vote was against. Any user could then stop every copy of a partition.

**A second trigger.** The tester of that fix tore a block in the engine. A later round opened its new keys before the meter had the partition's settings, so long strings of release 0.1 were free in the vote and passed the limit at the Finish. Both now charge alike.

Logging is a choice, and not the only one. If every replica voted, each could tell the two cases apart, for a second run of every share. But a failure that is the same everywhere would then stop all copies for good. Keeping the lock would refuse where we now answer wrongly, but any writer could then stop its partition's scans. So what protects a block is that vote and Finish charge alike, and nothing enforces that.

**Cost.** None.

**Tests.** `TestShareDoesWhatItVotedAfterTheLimitsHaveChanged` and `TestLaterRoundChargesOldStringsAsItsFinishDoes` in `internal/exec/engine`, and `TestValueThatCannotBeCarriedFailsItsCommand` in `internal/client/coordinator`.
