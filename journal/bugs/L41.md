# L41: behind a proxy, replies that crossed a timeout counted twice

**The mechanism is gone.** Resends are no longer recognised. Under [the contract](../contract.md), only a request ID makes one safe.

**Found by** a tester, before any release had it. A failover ended just as go-redis timed out, and a pipeline of 1,501 writes ran twice. That happened in two of five such failovers.

**Cause,** as inferred from that timing. A crossing showed only as a reset or as unacknowledged output. A proxy acknowledges the replies, and passes on an orderly close.

**Fix.** A client that names its library, has waited 1.5 s, and hangs up within 250 ms of its replies, counts as having left for the next 0.5 s (`mayHaveCrossed`).

If a fault had delayed the replies, a hang-up within 3 s counts as leaving for the usual 10 s. That also holds for a client without a name whose connection was 2 s old (`conn/leaving.go`).

**Cost.** If it had read them, one identical pipeline in that half second gets `UNKNOWN`. With no fault, a longer time would cover clients that pause before they resend, but would fail a slow job that is run twice in a row.

**Tests.** `TestLateHangUpCountsAsLeavingOnlyAfterAFault`, `TestHangUpJustBehindLateRepliesCountsAsLeaving`.
