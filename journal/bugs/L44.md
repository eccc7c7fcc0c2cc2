# L44: a step forward of the clocks expired the keys of a block under way

**Found by** the test of [L10's fix](F4.md). Counters with 6 s to live were raised in blocks across slots while the cluster followed steps of 9 s.
Some fell from 3,016 to 1, and lost their expiry. Keys that such a block set with `EX 3600` got 3,609 s.

**Cause.** Partitions follow a step one by one, so a block can take its time from one that has followed, and hold a lock from before the step on another.
`followBlock` moved that lock on by the difference in Unix time, which included the step. And a relative expiry counted from the block's time, on a line that lacked the step.
A step longer than `--id-retention` hid both, since the block's request ID had then expired.

**Fix.** A lock follows no further than its partition's own time. A share that reads a time more than 2 s ahead of its own says that it does not hold then. Either way the attempt finds no instant, and starts again.

**Cost.** Blocks that involve expiry retry while a step spreads.

**Tests.** `TestStepForwardAgesNoLockedKey` and `TestBlocksTimeFromBeyondAStepSetsNoExpiry`.
