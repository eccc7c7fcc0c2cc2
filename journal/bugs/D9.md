# One command held a node until it failed over

Found by testers: pops and picks of many members, differences of many sets, and `RANDOMKEY` after a mass expiry each took 10 to 60 s.

**Cause.** A command ran to its end on the core.

**Fix.** It pauses, and keeps only its partition ([resumable-commands.md](../resumable-commands.md)). The elements that it may look at are limited.

That limit missed a hash's long value that is read and not returned. A block of `HEXISTS`, `HSTRLEN`, `HKEYS` or `HSCAN ... NOVALUES` could read terabytes, on every replica. Each KiB now counts.

A review of each command's work against its count found that jobs were the worst. From feature level 3, each counts what it reads, and at least 32,768 for the sync of its file:

| repeated in a block | counted before | so one block could |
| --- | --- | --- |
| `ZRANGESTORE` of a part, `ZREMRANGEBY...` | Nothing, though the job reads the whole set | Read a board of millions some 100,000 times |
| `COPY`, a large `SPOP` | The elements, and not their bytes | Run as many jobs as the disk had room for |
| A stored union of 4 MiB | 4,096 | Run 32,768 jobs, now 4,096 |

A block's changes near one end of a list rewrote all of it again and again, once their small moves added up to 32,768 elements: 800 insertions and removals near the ends of 100,000 did so 20 times.
Elements that move again overwrite their own changes, so only the growth of the change set now counts, and that block rewrites nothing. No outcome changes (`TestBlockOfChangesNearAnEndNeverRewritesTheList`).

Deep in a list, about one change in 32 rewrites all of it, and the limit missed that. Replicas differ in which ones do. From feature level 4 each change counts a 32nd of the list,
if its search has passed 32,768 elements or 4 MiB, or the call's moves may hold that much (`values/list_meter.go`). Shares count only once they pass one whole rewrite, so no single command is refused for them.

| option | why not |
| --- | --- |
| A 32nd for every change | It would refuse 500 `LREM`s near the head of a queue of ten million, which take milliseconds |
| A count by distance | It would miss the bytes of the elements beyond |
| Rewrite once, when the call ends | The header's exceptions would grow with the block, and each look-up passes them all |

**What stays.** The limit itself lets a call keep its own partition for minutes, since the documents promise sources of 134 million elements. A block of 500 `COPY`s of 40,000 members took 142 s on a busy machine, and a union of 100,000 sources 69 s.
A limit on time can't replace it, because replicas would decide differently.

**Tests.** `TestRewritesOfABlockOfRemovalsCountTowardsTheLimit`, `TestRewritesOfABlockOfInsertionsCountTowardsTheLimit`, `TestAllThatJobsReadCountsTowardsTheLimit`, `TestJobsOfLevel2KeepTheirCount`, `TestEveryCommandKeepsItsTurnsShortAndItsHeapWithinTheLimit`, `TestLongValuesThatAreReadAndNotReturnedAreMetered`, `TestDifferenceLooksAtEachMemberAboutOnce`, `TestRandomKeyAmongExpiredOnesDoesNotKeepItsPartition`.
