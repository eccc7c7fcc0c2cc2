# L50: beside a hot board, a block in another order counted twice

**Found by** the tester of [N30](N30.md)'s fix, which caused it.

**How it showed.** `ZINCRBY board; INCR wins`, and then the same two the other way round under the same request ID, both ran. So did 6 of 12 pairs of orders, with no fault. On a cold board the second gets `IDREUSED`.

**Cause.** A record in the scope of all a block's keys stops another order, when that asks the slot to vote. A hot board refuses to vote before it looks, and the [referred](../referrals.md) attempt then looked for the record under its new ID. The simulator had other orders turned off for these blocks.

**Fix.** That record stays under the caller's ID, and is stored with the block's outcome instead of its referral. If only watches name the board's slot, their order no longer chooses the new ID's scope either.

**Cost.** None.

**Tests.** `TestReferralToAHotBoard`, which now reverses blocks and failed at seed 12, `TestBesideAHotBoard`, and `TestTheOrderOfWatchesDoesNotScopeAReferredID`.
