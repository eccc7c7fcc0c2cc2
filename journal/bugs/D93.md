# D93: large boards that don't fit together took turns, and their updates timed out

**Cause.** Every update needed its board's tree, so each load evicted the board that the next update wanted. [Call limits](../call-limits.md) has the cure for blocks that name both.

**Fix** (`records/rivals.go`, `values/diskscores.go`). The disk has each member's score, which is all that an update needs. A large set whose load would evict another is therefore updated in its records, for one read of a bucket.
After 2,048 such reads, which cost about one load, its tree is built unless the sets that must go are written two thirds as often or more. Updates go on during that build, and the tree catches up as it arrives.
Each replica decides for itself, and no outcome or format changes.

Two boards of 1.1 million on nodes of 256 MiB, 100 clients for 20 s through the gateway. Old and new ran side by side, once, on a machine with over ten times more work than cores.

| load | build | served | timed out | median wait |
| --- | --- | --- | --- | --- |
| Updates only | before | 331 | 1,004 | 1.6 s |
| | after | 12,691 | 0 | 34 ms |
| With ranks read from both | before | 557 | 1,042 | 1.5 s |
| | after | 10,108 | 148 | 18 ms |

| option | why not |
| --- | --- |
| Refuse one board's updates | It would last for as long as the other is written, and a backup must apply what two primaries have logged |
| Never let an update load a set that displaces another | A new season's board would stay at the disk's speed beside an idle archive |

**Guessed wrong.** The first version asked `displacesLive` whether a set fits as a guest. That allows 4 MiB for quick builds, so a set could seem to fit, be evicted on arrival, and be loaded again: 11 to 22 times in the test.
The check is now strict, and uses what the tree took the last time if that was more than its estimate.

**A second cause,** from the review of c65b260. A rank read that waited for a load held up its connection's other requests in that partition, and a gateway's clients share connections.
Its run now waits by itself, as for a lock (`longWait` in `replica/held.go`). With 10 clients reading ranks and 90 updating, 178 of 4,592 updates timed out before, and none of 11,319 after, in one run each.
At most 1,024 runs of a partition wait so, since each is tried at every tick.

**What it does not cover.** A rank or a range needs the tree, and so does a call with more than 128 scores. Those still take turns, and waited for up to 2.9 s in that run.
A bucket is a 1,024th of its set, so updates on the disk get slower as the set grows.

**Tests.** `exec/engine/opening_test.go`, where `TestOpenBugRankReadsOfRivalBoardsEachWaitForALoad` is expected to fail, `TestOnlyItsOwnRunWaitsForABoardToBeLoaded` and `TestTreeThatComesAmidChangesOnTheDiskHasThoseThatCommit`.
