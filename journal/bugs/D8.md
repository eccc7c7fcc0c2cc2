# Legal requests took processes past their memory

Found by testers, in many forms. Under a container's limit one logged entry killed all three replicas, again at each restart.

**Cause.** Limits were set command by command, and a block, a pipeline or a crowd passed them all.

**Fix.** One meter charges a call by logical sizes, against limits in the log ([call-limits.md](../call-limits.md)). The replies of a connection have an allowance, and all connections share a budget.

A search for what the meter still missed, on nodes with 256 MiB, found these:

| request | peak | cause | fix |
| --- | --- | --- | --- |
| `SINTERSTORE` that names one set 3,000 times | 1,680 MiB on all three, now 81 | Each operand held a page of its set | A key has one such page, and only 32 keys do. Further ones are searched member by member |
| `LREM` or `LPOS` from the tail of an uneven list | 398 MiB on all three, now 239 | Blocks were sized by the average element, and the cache was trimmed only when the call ended | A block ends at 4 MiB, and each read of the disk lets the cache be trimmed |
| `ZUNIONSTORE` that repeats a source | See [repeated-sources.md](../repeated-sources.md) | | |
| A block of many ranges | 204 MiB | Each view copied its elements, or the changes not yet on the disk, without a charge | They are charged, and count in the buffers |
| Thirty retries of one long reply | 352 MiB, now 228 | No room was set aside for a stored reply | A quarter of the limit is |

## A burst of pops from an uneven collection

Room for a reply goes by the average element, and the whole burst is logged before the first reply shows its size. A reply that is well beyond its room, while the buffers lack the rest,
is now written to a temporary file and streamed in pieces of 64 KiB. The call keeps its share of memory until then, so the next can't outrun the disk.
At first spilled replies counted for nothing, which let ever more pops start, and slow readers then piled up in the gateway. They now hold back new pops as if they were in memory.

| option | why not |
| --- | --- |
| Reserve for the worst case | Ordinary pops of a large queue would run a few at a time |
| Keep each collection's longest element | It changes the format, and misses what a `RENAME` or a push ahead in the log brings |
| Make a logged pop wait for room | One slow reader would stop its partition, and could deadlock with it |

Forty slow clients each popped 10 MB at once from nodes with 256 MiB, on a swamped machine. Before, the primary peaked at 298 MiB and 22 pops got `UNKNOWN`. Now no node passed 238, and all were delivered. Each is one run.

It costs other writes one comparison. If the disk lacks the room or fails, the reply stays in memory.
Tests: `TestBurstOfPopsFromUnevenCollectionsStaysWithinTheBuffers`, `TestPopThatIsCancelledAtAnyPauseLeavesNoSpill`, `TestReplyThatTheDiskDoesNotTakeIsStillDelivered`.

## A starved collector

CI saw a node of 160 MiB peak at 163 under writes of 1 MiB. With 32 threads each and 18 nodes on four cores, peaks were 148 to 179, at 0294afe too. A twentieth of so small a budget is too little
for what is allocated during a slow collection. Nodes under 400 MiB now leave 20 MiB, or an eighth, which costs them that much cache. The same trial then gave 143 to 172, with 3 of 18 over, against 10.
Sampling the heap in that trial showed three more causes:

| cause | fix |
| --- | --- |
| A long reply that goes out in pieces was first rendered whole, so a pop of 16 MiB was held three times | It is rendered piece by piece (`resp.Cutter`) |
| Go throttles a collector that takes half the CPU. It then neither slows allocation nor gives back free pages, of which 28 MiB lay beside a new buffer | `buffers.MakeRoom` then counts free pages as used, and gives them back |
| Values of 1 MiB never waited for a collection, and Pebble's flushes and compactions make several buffers for each | Allocations of 512 KiB wait, and so do Pebble's writes of that size. Those who wait together share a collection |

Peaks in 36 nodes were 142 to 162 before, 131 to 153 without the wait in Pebble's writes, and 131 to 147 with it. The trial takes as long as it did.
Below the limit the cost is one reading of the runtime's metrics for each such allocation, and one more copy of each piece.
Tests: `TestReplyThatIsSentInPiecesIsNotHeldTwice`, `TestValueOfAMebibyteWaitsForACollectionOnlyAtTheLimit`, `TestFreePagesAreNoRoomWhileTheCollectorIsThrottled`.

## Very large elements

Four clients at once pushed, copied, moved, set and read elements of 31 MiB on nodes of 512 MiB. Heap profiles showed three causes that needed no new format:

| cause | fix |
| --- | --- |
| Pebble holds a value five times as it flushes it, and reads blocks outside the heap. Garbage and the cache had filled the heap by then | The heap's limit falls by six times the largest record of late, and by half at most |
| A `COPY` or a staged partition put the value in a table, whose writer held it about six times, and so did each compaction of that table | A value larger than a memtable goes to a blob file, one at a time, unless the disk is nearly full |
| A read of the log held an entry twice | A long entry keeps the read's buffer |

| highest peak of three nodes, MiB | before | now |
| --- | --- | --- |
| `COPY` | 619 and 656 | 454 to 485 |
| `HSET` | 445 to 692 | 369 to 512, and once 685 |
| `RPUSH` | 422 to 577 | 333 to 514 |
| `LINDEX`, `HGET`, `HGETALL` | 403 to 547 | 234 to 265 |
| Any of these with 14 MiB on 256 MiB | 330 | 247 |

With room for only two copies, `COPY` still reached 550 to 563, and with none 596 to 623. The cost is cache, on nodes that see such elements, and their writes took about half as long again.
Tests: `TestHeapLeavesRoomForTheCopiesOfALargeRecord`, `TestCopyOfAPartitionKeepsHugeElementsOutOfTables`, `TestHugeEntriesAreReadWithoutASecondCopy`.

## Copies on the links

Each link copied a huge entry three times to send it. The receiver doubled its buffer up to the frame's size, and then copied the frame out. Now the sender hands its one copy on, and the receiver reads into a buffer of the frame's size, which it passes on.
With TLS the sender also keeps the encrypted bytes. Test: `TestHugeFrameThatIsGivenIsCopiedOnlyOnce`.

| highest peak of any node in MiB, with full caches, in three runs | before | now |
| --- | --- | --- |
| 4 clients, elements of 31 MiB, three nodes of 512 | 553, 507, 555 | 476, 479, 439 |
| 8 clients, elements of 12 MiB, four nodes of 256 | 274, 274, 283 | 264, 274, 261 |

| option | why not |
| --- | --- |
| Lower the heap's limit as soon as a long request or frame arrives | Tried. The peaks were 475, 490, 473 and 271, 275, 276, so it gained nothing. They are live copies, and not cache |
| Refuse elements above a thirtieth of the smallest node's memory | By reasoning: imports and moves across slots write existing elements with ordinary commands, and would fail |
| Pause a link, or drop its frame, while other huge frames are being received | By reasoning: all partitions that share the link would wait, or the write would time out |

**Open.** At the peak of the second row a node held 14 copies: five in Pebble's flush, five for the log and the links, three read back from the log, and two on their way in.
Each stage admits one huge entry at a time, but the stages overlap, and each peer has its own window. So the bound grows with the number of peers, and by reasoning that holds for long strings too.
`COPY` alone makes six copies, so `TestOpenBugCopyHoldsALargeElementThreeTimes` is expected to fail. It counts allocations, and so always shows them.
The cure is to store a long element in chunks, as a string is, and to pass long entries on in pieces. That changes the store's format and every reader of lists and hashes, and has not been tried.
Letting go of `COPY`'s source before the flush might pass that test, but would leave the bound as it is: `HSET` and `RPUSH` peak higher.

**Tests.** `TestEveryCommandKeepsItsTurnsShortAndItsHeapWithinTheLimit`, `TestIntersectionOfManySetsHoldsFewOfTheirPages`, `TestSearchFromTheTailOfAnUnevenListCopiesLittleAtOnce`,
`TestLongRangesOfABlockAreChargedForTheChangesThatTheyCopy`, `TestCallOverALimitChangesNothingOnAnyReplicaAndKeepsTheBoard`, `TestUnreadRepliesStayWithinTheBudget`.
