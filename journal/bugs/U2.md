# U2: a later round of a block panics its primary

**Found by** the review of c65b260.

**How it showed.** A valid block or script across slots stopped the primary's replica with "cannot apply an entry". Repeating it did so on each node in turn.

**Cause.** A later round opens its new keys before its vote and again after it, to drop those that have expired. The vote switched the call's limits on, and nothing switched them off. So the second opening could pass a limit where nothing caught the refusal.

**Fix.** The limits end where refusals stop being caught, in `catchRefusal`. Backups never vote and ran that way already, so no feature level is needed.

That alone would have torn blocks. Keys that were opened before the vote had been charged with the limits off. If the vote charged nothing more, it agreed to a share that its Finish then refused. The panic had hidden this. `EnforceLimits` now checks what has been charged already.

**Cost.** None.

**Test.** `TestLaterRoundMeetsItsLimitsOnlyInItsVote` in `internal/exec/engine`.
