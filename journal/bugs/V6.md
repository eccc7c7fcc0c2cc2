# V6: tests that skipped on a busy machine

Found by the review of c65b260.

**How it showed.** Five tests of a gateway's stop could pass without checking anything, and one of long pops skipped on any wrong reply after a failover.

**Cause.** They raced against the stop's timers on real processes.

**Fix.** The five now run the connection's own code on a simulated clock, with the default times, in `server/stop_test.go`. The other accepts only a node's `MOVED`, and then requires the elements to be there. The open test of Q2, which passed either way, became an ordinary one.

**Cost.** Those five no longer use real sockets. The other tests of a stop still do.

**Tests.** The same.
