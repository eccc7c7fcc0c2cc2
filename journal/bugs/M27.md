# M27: a stopping gateway made a blocked `XREAD` skip entries

Found by a tester.

**How it showed.** Readers waited with `$`, and the gateway got `SIGTERM` as entries came. Up to 100 of 240 got a later entry than the first. Waiters in `BLPOP` were served out of order.

**Cause.** The gateway cancelled each wait, and ran the command afresh. That fixed `$` anew, and gave up the waiter's place.

**Fix.** The same wait goes on, with its time over. `TALLOW EXPIRE` has its round time out where it stands in line. A node of 0.3 ignores that, so the round is cancelled after 500 ms.
A pop whose round fails, as in a failover, has 4 s more to return to its place. Without that, waiters still popped in any order.

**Cost.** In an outage, or beside nodes of 0.3, a stop may wait some seconds longer for the last round.

**Tests.** `TestStopLeavesAReaderWhereItsWaitBegan`. `TestWaitThatIsCutShortInAFailoverStillReturnsToItsPlace`.
