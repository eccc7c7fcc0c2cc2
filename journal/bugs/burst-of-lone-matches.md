# A burst of matches that take turns is refused

Found by a tester of open shares (a model). It came with [the fix for matches that passed waiters](matches-pass-waiters.md).

**How it showed.** 32 workers waited on a list, and 500 connections each sent one match with `ZINCRBY`, `LPUSH` and `LTRIM`. On a very busy machine, 411 and 438 got `CLUSTERDOWN` in two runs, although the line kept moving. 0.5.0 refuses none, but runs them ahead of the workers. The same 500 in one pipeline were all served, and so were 1,500 at once with `GET` and `SET` of one player.

**Cause.** A gateway counts other blocks' ends as progress only until a block has its permit (`driver/throttle.go`). A block that waits at a key makes way after 100 ms, so the line forms at the key instead, where nothing counts.

**Fix** (`driver/slotlines.go`). A gateway has at most 8 Prepares of plain matches wait in one slot, and keeps the rest in order of age. Each vote from that slot is progress for those in its line, and for those that wait for a permit.

Each row is a burst of matches at a load of 240 to 560 on 32 cores. In a warm one, other matches have first raised the gateway's permits.

| design | served |
| --- | --- |
| Before | 82 of 1,000 |
| The end of a block that waited in the same slot is progress | 303 and 419 of 1,000. The node's rate fell from 80 a second to 12 as its line grew, and steps timed out there |
| Blocks get no permit while four wait in their slot | 1,000 of 1,000, but 46 when warm, since all had started before the first was slow |
| Each of the gateway's loops keeps its own line of Prepares | 436 to 600 of 600. The node serves the oldest, so one loop could stand still |
| One line for the gateway | 800 of 800 in five runs, and 760 in one |
| **The same, with its moves as progress for those without a permit** | 800 of 800 in six runs, two of them warm |

**Test.** `TestMatchesWaitForAKeyAtTheGatewayForAsLongAsTheirLineMoves`.

## Still open

By reading, a gateway sees no progress while all its matches for a key are younger than a long line at another gateway. Only the node could tell it.
