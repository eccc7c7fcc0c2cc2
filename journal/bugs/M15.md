# M15: a wait across slots ignored the order of its keys

Found by a tester.

**How it showed.** `BLPOP urgent normal` took from `normal` when one block pushed to both.

**Cause.** It popped from whichever slot told it first.

**Fix.** It then looks at the earlier keys before it pops (`popNext`).

**Cost.** One more round trip when the job is not under the first key.

**Tests.** `TestWaiterAcrossSlotsPrefersItsEarlierKeys`.
