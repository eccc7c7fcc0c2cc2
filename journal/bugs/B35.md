# B35: a command that had waited unread got its time anew

**The mechanism is gone.** A slow pipeline that is sent twice runs twice, which [the contract](../contract.md) states as a limit. The deadline of 1.5 s covers input that has waited unread.

**Found by** a tester. **Fixed for a resend of the same bytes.** A pipeline had `INCR` in a partition that failed over in 1 s, and then an `MGET` that touched one in an outage. Its replies took over 5 s, so go-redis sent it again, and the `INCR` counted twice.

**Cause.** A command stays in the connection's input behind earlier writes if it spans partitions, behind a `WATCH` or such a command, and when the pipeline is full ([B36](B36.md)). Its 4 s began only when it was read. That is [B5](B5.md) in another form.

**First fix**, since replaced by [one deadline for the pipeline](../plain-write-deadline.md). A connection sums the times for which it stood still for 250 ms or more, until it has caught up with its client or 5 s have passed. Each call is told that delay, of at most 3.5 s.
It counts only in an outage. At a node, that is while the call's partition has no primary or no working backup, and no logged write is given up for it.
At the gateway, it is after a node has failed a request or two backups in turn have left a probe unanswered for 0.5 s. `KEYS` then first counts the keys in the time that is left.

**A tester** showed that one probe was too few: with one backup dead, a partition that was merely busy counted as out, and pipelines were refused (`TestOneSilentBackupIsNoOutage`).
And a mere restart broke a bulk load of slow commands, whose healthy running time counted too. Counting no more than the outage had lasted was tried, and let the first case back in.
So the gateway charges only go-redis, which by default would resend such a pipeline anyway. One with a longer `ReadTimeout` can still be refused so.

**Cost.** A few comparisons a call. Just after a fault that held a pipeline for most of its 4 s, a command of it that needs over 0.5 s may be refused.

| rejected | why |
| --- | --- |
| Counting from each command's arrival | A full pipeline's socket is not read, so that is unknown. A bulk load on a healthy cluster would have no time left |
| Counting every standstill | A pipeline of long commands, or one in an overload, would be refused with no fault |

**A pipeline that never stands still** could still outlast its client with no fault, as the review of c65b260 showed with one `INCR` before 12 s of unions. Cutting it short would refuse every bulk load.
So its [resend is recognised](../resends.md), and gets `UNKNOWN`. That page has the costs, and the resends that are still missed (`TestOpenBugResendToAnotherNodeCountsTwice`).

An [adapter](../adapters.md) gives each write an ID, so a pipeline that is sent again counts once.

**Tests.** `TestResentPipelineCountsOnce`, `TestResendToAnotherGatewayCountsOnce`, `TestHangUpRefusesOneResendAndNothingElse`, `conn/deadline_test.go`, `server/deadline_test.go`, `TestUnansweredProbeIsASignOfAnOutage`.
