# D11: one client's requests held up others'

**Found by** testers. [overload.md](../overload.md#the-rest) has the fixes for a run of refusals, many IDs of one date, long reads and slow readers. Reads of a waiting partition no longer pause their connection.

**What was left.** `once_replay` still failed on a busy machine: 30 clients replayed IDs 1,000 deep through the gateway, most got errors, and a bystander waited 4 s.

**Cause.** A node takes turns among connections, but a gateway's clients share one, so the bystander stood behind thousands. And a request's 4 s ran while its own pipeline was being served.

**Fix.** Once a link owes 1,024 replies, each of the gateway's clients has 16 in flight to a partition. A request's timeout starts again as the one before it is answered, as at a node.
With the whole case on one core, the bystander's longest wait fell from 3.4 s to 0.5, in one run each.

**Cost.** One deep pipeline on a crowded link makes 16 requests a round trip.

**Tests.** `TestDeepPipelinesOfAGatewayTakeTurnsAndOutlastTheTimeout`, `TestARunOfRejectionsCostsLinearWork`, `TestHeldReadsDoNotStopTheirConnection`, `TestALongReplyStreamsAndHoldsUpNobody`.
