# M25: a pop was lost while its reply waited behind another

Found by a tester.

**How it showed.** Workers pipelined `LPOP a` and `LPOP b`, and the partition of `a` stopped for 7 s. They hung up after 5 s without a byte, and the job from `b` was gone.

**Cause.** The [verdict](../provisional-pops.md) on `b` came as soon as it had its reply, which could not be sent before that of `a`.

| option | verdict |
| --- | --- |
| Make the earlier pop impatient | Built too, since a client that gives up drops the replies that it has read. Alone it fails any client with a timeout under 1.5 s |
| Give the verdict when the reply is next | No. Two clients that pop in opposite orders would each hold the other's lock |
| Start the take only when earlier calls to other partitions have ended | Chosen |

**Cost.** Pops from different partitions take a commit each: 16 took 0.12 and 0.19 s on a very busy machine, against 0.01 and 0.03 before.
So once a turn ends after 500 ms, the rest go together. One of those can still be lost, if another then stalls and the client leaves before the pipeline's deadline. That counts among the final takes of [A42](A42.md).

**Tests.** `TestNothingIsTakenWhileItsReplyWouldWaitForAnotherPartition`, `TestLateTakesOfAPipelineGoTogether`, `TestTakeIsImpatientOnceItsPipelineHasTakenSomething`.
