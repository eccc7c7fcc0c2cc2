# L16: a committed share may not do what it voted

**Found by** the review of c65b260, from reading.

**How it showed.** Reproduced in the engine. A block voted on `SPOP` of 33,000 members, the smallest node's memory changed, and the Finish removed other members than the reply had named.

**Cause.** A lock keeps the settings of its Prepare, but three places read the partition's: the choice of a job for a large pop, the same for a large removal from a sorted set, and the feature level that handlers follow.
Also, the recipes that carry a value between slots ignored an error in filling their scratch key, so an `LMOVE` would have lost its element. No trigger is known for that.

**Fix.** From level 5 those places follow the lock, through `Tx.Rules`. Any error in carrying a value fails its command, which is undone.

A committed share that fails all the same is now logged as an error. It does not stop the replica, as was proposed. Only the primary has voted, so no replica can tell a bug from a client that commits a share whose vote was against. Any user could then stop every copy of a partition.

**Cost.** None.

**Tests.** `TestShareDoesWhatItVotedAfterTheLimitsHaveChanged` in `internal/exec/engine`, and `TestValueThatCannotBeCarriedFailsItsCommand` in `internal/client/coordinator`.
