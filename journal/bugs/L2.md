# L2: a key expires in the middle of a block across slots

**Found by** the review of c65b260.

**How it showed.** With no fault, `RENAME` and `PERSIST` in one block replied `OK, 0`, and both values were gone: 53 times in 600. A script saw one of two keys with the same deadline, and two equal lifetimes got different deadlines.

**Cause.** A block had no time. Each slot ran at that of its own lock, and the pivot at that of its Decide. Locks stop writers, but expiry takes no lock.

**Fix.** Rule T14, at feature level 5. [The time of a block](../block-time.md) has the design, its cost and what remains.

**Tests.** `TestBlocksAcrossSlotsActAtOneInstant` in `internal/front/gateway`, `instant_test.go` in `internal/exec/engine`, and `TestExpiry` in `internal/testing/blocksim`, with three breakages of T14. The simulator had missed it, since its serial history let each key expire by its own partition's time.
