# A change of a user stops a node's pub/sub

**How it showed.** On a busy machine, `TestChecksAfterAChangeOfRulesShareOneLimit` saw a subscription end with "may have missed messages", where a refusal was due. With 14 copies of the test on two cores, 28 of 28 runs failed so. All three links had been silent for 4 s.

**Cause.** A hub checked a link's subscriptions against the new rules under its mutex. That can take 33 million comparisons for each link, and meanwhile no link's pings were answered, whatever its user.

**Fix.** The checks run outside the mutex, one link at a time. A message for a link under review waits for the verdict, so none slips through meanwhile. The same 28 runs all pass. `TestASlowReviewHoldsUpOnlyTheMessagesForItsLink` holds a review open.

The check of a single request still runs under the mutex, with the same limit.
