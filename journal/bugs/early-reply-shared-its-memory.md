# A gateway answered a blocking pop twice

**This mechanism is gone.** There are no early replies, since [pops are released one at a time](../pops-one-at-a-time.md).

Found by a tester. No release had it.

**How it showed.** With many workers and kills of primaries, a gateway panicked on a call that had already been released.

**Cause.** The race detector showed that a blocking pop's [early reply](../pops-released-together.md) went both to the gateway's call and to the goroutine that waited for it. The call's memory is reused at once.
If the goroutine then read `+OK` there, it took that for an empty round, popped again, and answered a call that by now was another command's. The panic itself was not caught under the detector, so the link is by reasoning.

**Fix.** Each gets a copy (`client/driver/sidelink.go`).

**Test.** `TestGatewayMayReuseTheMemoryOfADeliveredReply`.
