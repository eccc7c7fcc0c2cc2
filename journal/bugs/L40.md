# L40: a resend from another address counted twice

**The mechanism is gone.** Resends are no longer recognised. Under [the contract](../contract.md), only a request ID makes one safe.

**Found by** a tester, before any release had it. A client gave up after 2 s of a failover, and came back as through another proxy. c65b260 had answered after 1.5 s.

**Cause.** A [resend](../resends.md) had to have the same address and client name, but the deadline was lifted whether or not it would.

**Fix.** Once a pipeline has stood still at a gateway for 0.75 s, its notice matches any address and name. Another source leaves it for 250 ms to a resend from the same one.

**Cost.** If no resend comes in that time, the one identical pipeline that gets `UNKNOWN` may be another host's, of the same user and library. The two can't be told apart, and a double count is worse.

**Tests.** `TestResendToAnotherGatewayCountsOnce`, `TestTwinFromAnotherSourceYieldsToTheLikelierResend`.
