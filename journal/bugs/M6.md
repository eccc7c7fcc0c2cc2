# M6: a cut-off node answered PUBLISH, and lost the messages

**Found by** the review of c65b260.

**How it showed.** About 100 answered messages were lost in a cut, and over 500 at a node that was cut only from the controllers.

**Cause.** One hub's word was enough, and only a timer stopped a hub that was alone.

**Fix.** The first rule of [message-majorities](../message-majorities.md). It also ends the wait of `PUBLISH`, `SUBSCRIBE` and `PUBSUB` for a frozen node, and lets `PSUBSCRIBE` succeed beside one broken link.

**Cost.** See that page.

**Tests.** `TestAMessageThatAMinorityHasTakenIsNotPublished`, `TestEachMessageComesOnceInOrderAndSoonThroughEachFault` and `TestRandomFaults`.
