# U23: matching a user's patterns held an event loop

Found by the review of c65b260. With a key pattern of 8 KB, one `GET` of a 60 KB name held another connection's `PING` for 2.6 s.

**Cause.** `Permissions.Check` matched without a meter. Many patterns times many keys cost as much.

**Fix.** A request may take 2²⁵ comparisons, plus what a prefix would take for each name (`acl/meter.go`). Past that it gets `NOPERM`, with the reason. After a check of over 8,192 comparisons, the connection lets others have a turn, so a pipeline can't add them up.

**Cost.** A user with 2,000 patterns can name about 2,000 keys in one command, if each matches only the last.

**After a change of a user's rules,** its open block, waits and subscriptions were checked again with a limit for each command or channel, and none for their sum. At a hub that held the lock for all messages.
Each of those reviews now has one meter. Past it, what is left counts as forbidden, even if the rules allow it. Checking outside the hub's lock was written first, but a revoked subscriber would have gone on hearing for as long as it made that take.

**Tests.** `TestCostlyChecksAreRefused`, `TestChecksAfterAChangeOfRulesShareOneLimit` and `TestPipelineWithCostlyChecksKeepsItsOrder`.
