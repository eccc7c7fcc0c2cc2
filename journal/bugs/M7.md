# M7: a frozen node held PUBLISH for seconds

**Found by** the review of c65b260. The [waiters' half](M7-waiters.md) has its own page.

**How it showed.** With a channel's primary frozen, `PUBLISH` at the gateway took over 4 s, though the failover took 0.2 s. A stock client resent it meanwhile, and the message arrived three times.

**Cause.** A slot's messages all waited on the link to one hub, which new routes did not end.

**Fix.** No one hub is needed any more: see [message-majorities](../message-majorities.md). The same `PUBLISH` takes 0.5 s, and arrives once.

**Cost.** See that page.

**Tests.** `TestEachMessageComesOnceInOrderAndSoonThroughEachFault`, `TestQuestionsAreAnsweredThroughEachFault` and `TestSubscriptionsOutlastAFrozenNode`.
