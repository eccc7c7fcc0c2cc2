# A worker could wait on at the old source after a switch

**Found by** CI, and traced by a model.

**How it showed.** `TestSwitchThereAndBackLosesAndCopiesNothing` failed about once in a hundred runs on a busy machine: its `BLPOP` was still waiting after 90 s, the timeout of that test's client.

**Cause.** A round of a wait ends at a standby's refusal. But a wait also makes ordinary requests, and those are retried at a standby, in case it is promoted. If two rounds in a row failed quickly while the source was yielding, the wait looked for the primary with an `EXISTS`, and that lasted for the client's whole timeout. So did the reads with which a wait across slots or an `XREAD` of `$` begins.

**Fix.** All the requests of a wait end at that refusal (`driver/standbys.go`). One that is queued behind others need not get it itself, since a long outage sends only the first of a queue.

**Left.** A block across slots that is under way, as for `BLMOVE`, and the search for the outcome of a pop in doubt still take up to the timeout.

**Tests.** `TestWaitEndsAtAStandbyWhateverItIsDoing` and `TestStandbysRefusalEndsARequestBehindOneThatAwaitsPromotion`.
