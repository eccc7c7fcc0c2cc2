# M27: a stopping gateway made a blocked `XREAD` skip entries

Found by a tester.

**How it showed.** Readers waited with `$`, and the gateway got `SIGTERM` as entries came. Up to 100 of 240 got a later entry than the first. Waiters in `BLPOP` were served out of order.

**Cause.** The gateway cancelled each wait, and ran the command afresh. That fixed `$` anew, and gave up the waiter's place.

**Fix.** The same wait goes on, with its time over. `TALLOW EXPIRE` has its round time out where it stands in line. A node of 0.3 ignores that, so the round is cancelled after 500 ms.

**Cost.** In an outage, a stop may wait some seconds longer for the last round.

**Tests.** `TestStopLeavesAReaderWhereItsWaitBegan`. The order of waiters at a stop has no test of its own.
