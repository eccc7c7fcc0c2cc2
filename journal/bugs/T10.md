# T10: the cutover never ended, with the game stopped

**Found by** the review of c65b260.

**How it showed.** It repeated `not finished yet` after the master named by `--from` had died, and beside a master without slots. It waited for as long as hashes lost their last field by expiry. With 40,000 long expiring fields it ended in `OOM`.

**Cause.** The last comparison dialled `--from` again, and took every master for a shard. The `DEL` behind an expiry's `HDEL` counted as a client's write. One `HEXPIRIES` listed a whole hash. Any error was tried again for ever.

**Fix.** The comparison starts from a master that is being followed, and only masters with slots count. That `DEL` is part of the expiry. Fields are released in pieces. A comparison that has failed for a minute ends the import, and the two waits without a bound, for writers and for the first comparison, say how to end them.

**Cost.** None.

**Tests.** `TestCutoverWithoutTheNamedNodeAndBesideAnEmptyOne`, `TestExpiryOfAHashsLastFieldIsNoWrite`, `TestHashWithMoreExpiriesThanOneReplyHolds`. The minute's bound has no test.
