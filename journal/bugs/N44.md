# N44: writes that were under way as a server paused counted twice

**The mechanism is gone.** Resends are no longer recognised. Under [the contract](../contract.md), only a request ID makes one safe.

**Found by** a tester. Of 288 calls that met a pause, 6 at a gateway and 33 at a node added 2.

**Cause.** A paused process has posted no notice. On resuming it sent the reply by its old clock, so the pipeline seemed quick. Or it judged the resend before it looked at the first connection.

**Fix.** The clock is read after the replies leave (`noteAnswer`), and replies that are younger than the hang-up count as unread. And after a freeze, plain writes wait for 100 ms, and until every connection has posted what it owes (`conn/agenda.go`).

**What remains.** At a node, with a client's timeout of 0.6 s, one of 3,168 calls still counted twice. It did not repeat under tracing.

**Cost.** See [the design](../resends.md).

**Tests.** `TestHangUpBehindRepliesThatAFreezeDelayedCountsAsLeaving`, `TestPlainWriteAwaitsTheHangUpsOfAFreeze`, `TestPlainWriteAwaitsTheOverdueNoticesOfItsOwnProcess`.
