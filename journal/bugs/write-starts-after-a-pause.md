# A primary that woke from a pause started the writes of clients that had left

**Found by** a tester who checked records of requests against the promises (a model).

**How it showed.** A primary was paused just after it had read some plain writes. Their clients left, and the writes started 2.5 s later. Through a gateway, a write that was sent again could also start 0.4 s after its client had left.

**Cause.** A write's time was checked only as a gateway's write was read. After a pause, the core ran before the event loop had seen the hang-ups or cancels. And each resend got a whole new 0.9 s.

**Fix.** The primary asks as it logs, and holds an old write until [a lease](../old-writes.md) is renewed. A resend gets 0.25 s.

**Cost.** A plain write reads the clock once more. Pipelined `SET`s ran as fast as before, within the noise of a busy machine. A link with writes that are over 0.1 s old carries ten messages a second.

**Test.** `TestWriteThatIsPastItsTimeIsHeldUntilItsLeaseIsRenewed`, `TestOldWriteOfANodesOwnClientStartsOnlyOnceThatHasBeenSeen`, `TestOldWriteOfAGatewayStartsOnlyUnderItsLease` and `TestLinkWithAnOldPlainWriteGetsShortLeases`.
