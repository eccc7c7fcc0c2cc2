# L65: a block across slots was refused after it had committed

**Found by** two testers, one of them with a checker that replays concurrent blocks on Valkey.

**How it showed.** A block with a script got `CLUSTERDOWN`, which says that nothing has changed, and had run.

**Cause.** When a block's time is over, `Stop` asks the pivot for its word, and `Abandon` follows 350 ms later. If the `Decide` was answered in between, the attempt was no longer in doubt. But the reply of a block that may publish, as any writing script may, is withheld until its other slots have finished. If they were slow, `Abandon` overlooked that reply, found no doubt, and refused the block.

**Fix.** `Abandon` releases a withheld reply, as `Stop` does.

**The whole kind.** Sixteen places in the coordinator gave an answer, and each judged the doubt for itself. Now a transaction has one record of what it may have done, and its only exit and its only retry go by that (`coordinator/outcome.go`). The driver likewise has one way to end a request without a node's answer. The audit found these others:

| place | fault |
| --- | --- |
| A pivot's word of a commit, with no reply or with `IDREUSED` | The block was tried again. No node is known to send that |
| `SCRIPT LOAD` whose shelf did not answer | `TRYAGAIN`, although the load could still arrive. It gets `UNKNOWN` |
| `SCRIPT FLUSH` that one shelf refused | That shelf's `OOM` or `ERR`, although others had been emptied. It gets `UNKNOWN` |
| The gateway's text for an error that it does not know | `CLUSTERDOWN`, even if the error wrapped a doubt. Nothing wraps one today |

Split commands, `FLUSHALL`, blocking pops, the Go client's `Eval` and the node's `explain` were read too, and were right.

The simulator missed it because none of its blocks has a script or a message outside the pivot's slot.

**Cost.** None in speed. The caller's next message may pass those of such a block, as it may after `Stop`.

**Test.** `TestACommittedBlockIsNeverRefused`, `TestABlockThatMayHaveCommittedIsNeitherRefusedNorRepeated` and `TestChangeOfScriptsIsRefusedOnlyIfNothingHasChanged`.
