# D31: updates of many cold boards ended in doubt

Found by a tester, as part of D8.

**How it showed.** With 8,000 boards that do not fit in memory and 50 deep pipelines through the gateway, up to 57% of the updates got `UNKNOWN` on a busy machine, with no fault.

**Cause.** Each update waits for a load from the disk. The gateway gave up after 4 s, to answer before stock clients resend (B5), while the node still held the request.
And a node counted its own 4 s from a write's arrival, so one that was logged at the last moment got `UNKNOWN` just before it committed.

**Fix.** At its timeout the gateway cancels the write, and waits for the node's word unless that is silent for 750 ms (`recall` in `client/expiry.go`). A held write is then refused, and a logged one gets its reply.
For Tallow's own client a node counts a logged write's time from the log while a backup works. While none does, it answers a cancelled write at once (`replica/order.go`).
Time in which the gateway itself was short of CPU does not count as the node's silence.

**Tried.** The gateway's part alone left 115 of 39,446 updates in doubt, against 23,321 of 40,697 before. With both parts there were none of 37,918.

**Rejected.** Resending a write in doubt beyond the timeout: in an outage a stock client would resend it too, and it would count twice.

**Cost.** If a node falls silent with a write, the gateway answers up to 750 ms later. A write that is logged late and then commits slowly can outlast the timeout by 4 s, and so a stock client's too.

**What was left.** The guess had been a node that is starved for 750 ms, and so looks paused. But on a machine with about eight times more work than cores,
six runs gave 80 `UNKNOWN`s among 36,000 updates, and none was a doubt. Each was the first reply of its pipeline, a refusal that is [renamed](B33.md) so that go-redis does not resend the writes behind it. Its text says so.

| option | why it was not built |
| --- | --- |
| Rename it to `ERR`, which promises that nothing changed | A program that resends after `UNKNOWN` and `TRYAGAIN` would drop that command, and resend those behind it |
| Hold a pipeline's writes until its first command has its reply | Every plain pipeline would take two commits |
| Do that only after a recent refusal | In the test all pipelines have begun before the first refusal |

**Second fix.** The review of c65b260 found that the deadline of 1.5 s had brought real doubts back too. It [no longer applies](../resends.md) to a partition that is merely slow.
And a refusal that would be renamed is not given: once a plain write to another partition has started behind a pipeline's first command, the gateway tries that command until it is served (`Refusals.Insist`).
It gives up after 30 s, or at the usual timeout if the partition is out. That is one request a connection, so the rest is still shed, though its refusals wait behind the first reply. A node still renames a refusal for its own clients.

**A third fix, undone.** On two crowded cores the overload starved nodes until partitions failed over. That ended the insistence, and gave 5 renamed refusals. A node that is silent for 750 ms at a write's timeout leaves a real doubt likewise.
So in c64398dc, for 10 s after any primary had shown an overload, a gateway went on trying whatever would end in `UNKNOWN`, for up to 30 s.
That broke the promised answer after 4 s, even in a true outage of another partition. `UNKNOWN` is a true answer, and a stock client that times out gets it for its resend anyway.

**Now a limit.** [The contract](../contract.md) has replaced the second fix: a client without IDs is pushed back, and a queue that moves is progress.
What is left follows from its first rule. A node that gets no processor can't be told from a paused one, and its logged writes are in doubt at the deadline.
The test of this bug showed only that, and only on a very busy machine, so it is gone. With a third of the usual timeout and 800 runnable threads, three runs gave 0, 1 and 4,586 `UNKNOWN`s among 6,000 updates.

**Tests.** `TestOverloadDelaysAClientWithoutIDsAndRefusesItNothing`, `TestPatientRequestIsRetriedThroughAnOverloadUntilItsTimeout`, `TestGatewayReportsADoubtAtItsTimeoutInAnOverload`, `TestOverdueWriteOfAGatewayGetsItsNodesWord`, `TestWriteThatItsClientTimesEndsByWhetherItMayCommit`, `TestGatewayThatWasStarvedDoesNotTakeItsNodeForSilent`.
