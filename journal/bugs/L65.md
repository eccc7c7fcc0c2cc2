# L65: a block across slots was refused after it had committed

**Found by** two testers, one of them with a checker that replays concurrent blocks on Valkey.

**How it showed.** A block with a script got `CLUSTERDOWN`, which says that nothing has changed, and had run.

**Cause.** When a block's time is over, `Stop` asks the pivot for its word, and `Abandon` follows 350 ms later. If the `Decide` was answered in between, the attempt was no longer in doubt. But the reply of a block that may publish, as any writing script may, is withheld until its other slots have finished. If they were slow, `Abandon` overlooked that reply, found no doubt, and refused the block.

**Fix.** `Abandon` releases a withheld reply, as `Stop` does. The coordinator's other answers were read for the same mistake, and none has it. A convoy's abandoned rider gets `UNKNOWN`.

The simulator missed it because none of its blocks has a script or a message outside the pivot's slot.

**Cost.** None in speed. The caller's next message may pass those of such a block, as it may after `Stop`.

**Test.** `TestACommittedBlockIsNeverRefused`.
