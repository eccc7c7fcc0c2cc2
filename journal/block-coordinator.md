# The coordinator of blocks across slots

[Package twophase](../internal/proto/twophase/doc.go) has the protocol. This page has the choices on the client's side. Unless stated, figures are single runs
with the nodes and the gateway on 9 cores, and a disk that syncs in 0.2 ms.

## Commands whose keys span slots

`RENAME`, `LMOVE`, unions and scripts need one slot's data to make another slot's commands. A second copy of their logic would drift from the handlers.

| option | verdict |
| --- | --- |
| Read the keys, run the handlers at the gateway, and write back under versions | Not built. It ships a whole queue to move one job, and workers on one queue would starve each other |
| Lock first, and let a later round of votes replace a slot's share | Chosen. The real command runs at a node, with a scratch key in place of the distant one. A script is a longer run of rounds |

A test runs random blocks on spread keys and on keys with one hash tag, and compares replies and contents. It found four mistakes:
the gateway dropped `STRICT` from a block in one slot; `MSETEX` gave `FROZEN` where an earlier key should have made it 0;
`COPY` of an absent key ignored a frozen destination; and a `STRICT` error came before a later `IFVERSION`.

At first each `MGET` in a block took a round. 2,000 of them timed out, and 300 `DEL`s took 430 ms. Sharing one round made that 40 and 21 ms.

## Contention

Contended slots are awaited in rising order, which needs no wait-die. The pivot is the exception, since it is asked last and is not locked.
If two kinds of block name the same two keys in opposite orders, one kind must lock its pivot. Doing so whenever a pivot is found locked was rejected on paper: one lock on the board would make every match lock it, for good.

Blocks a second for 200 connections, with the number that timed out in 4 s:

| blocks | each finds out for itself | the client remembers the pair for 10 s |
| --- | --- | --- |
| Two counters, one order | 619 | 616 |
| Two counters, both orders | 221, and 33 timeouts | 545 |
| Two sorted sets, both orders | 126, and 123 timeouts | 704 |
| `RPOPLPUSH` between two lists | 354 | 473 |
| A script on two keys | 363 | 439 |

The last two rows don't use that memory, so they show the noise. With it, no worker got more than two blocks ahead of another. [Convoys](convoys.md) came later.

## Overload

Closed loops hid a collapse. With arrivals at a fixed rate above capacity, locks last longer, blocks collide, and their retries add to the load.
Matches a second on four nodes, with 200,000 players:

| limit on blocks under way | 20 clients offer 3,000 | 200 clients offer 5,000 or 6,000 |
| --- | --- | --- |
| None | 42 | |
| First attempts only, from 32, halved for a slow step | 1,469 | 198 |
| Whole blocks, from 4, cut in proportion to the delay | 2,975 | 2,703 |
| Separate blocks, for comparison | 2,974 | 4,086 |

The wrong guess was that a retry only waits, and so need not count. A first attempt that meets a lock ends at once, which let the whole backlog in as retries.

## Speed

`scripts/compare.sh --server-cores 0-8 --generator-cores 9-11 --load '--members 1000000 --players 200000' tallow-gateway match --servers 200 ...`, three alternating runs on five nodes:

| | atomic | separate blocks, sent at once |
| --- | --- | --- |
| Matches a second, `--unpaced` | 2,674, 2,844, 3,038 | 3,720, 3,573, 3,676 |
| p99 in ms, `--rate 1500` | 74, 48, 58 | 25, 98, 21 |
| Reads that saw half a match, in each run | 0 | 348 to 1,601 |

Ten nodes and one gateway on 22 cores of a quiet AMD EPYC, with 5M members, 500,000 players and 400 connections, in runs of 6 s right after the load:

| | atomic | separate blocks |
| --- | --- | --- |
| Matches a second, `--unpaced` | 4,620, 5,421, 5,112 | 6,708, 7,757, 8,072 |
| p99 in ms, `--rate 4000` | 45, 46, 37 | 29, 21, 17 |
| Matches a second, with 10,000 offered | 4,623, 5,443, 4,863 | 7,079, 8,307, 7,719 |

So an atomic match is a fifth to a third slower, and the aim of 10,000 a second at a p99 of 20 ms is missed. It takes 21 entries against 11. The profile on 9 cores is flat: the nodes' cores have half of the CPU, compactions a tenth, and the coordinator with its share of the driver 6%.

Two gains were left unbuilt. A block that only reads could read the other slots, then the pivot, and then check the others' versions, with no lock or entry.
And a connection's next block could prepare while its last one is decided.

## Where a match's time goes

Single runs at c46b2b0, on those 22 cores with 2M members. Atomic matches ran twice in a row.

| | atomic | separate | cores that the nodes' loops took, atomic |
| --- | --- | --- | --- |
| 6 nodes and a gateway | 3,677, 4,026 | 6,456 | 5.1 |
| 10 nodes and a gateway | 5,312, 5,170 | 6,786 | 7.8 |
| 15 nodes and a gateway | 6,431, 5,495 | 8,394 | 8.6 |
| 10 nodes and 400 Go clients | 4,721, 4,514 | 6,227 | 9.2 |

So the loops take 1.5 ms for a match, whose 21 entries are applied 63 times. That is five times what `BenchmarkMatch` adds up to. The rest is admitting and replicating, and cache misses: with 4,096 partitions each step meets a cold one.
Everything together takes about 3.3 ms, and 10,000 a second would allow 2.2 with every core full. In a profile on ten cores, no function of the loops has 5% of them, apart from socket calls.

Our wrong guess was retries. Only 7% of the votes are wasted with 400 matches under way, so letting a first attempt wait for a lock was not built.

| change, each on top of the last | seen in the profile | matches a second, five nodes on ten cores |
| --- | --- | --- |
| None | | 2,662 to 3,213 in six runs |
| Backups apply a `Prepare` with its `Finish`, and locks are prefetched | Previews fell from 7.1 to 5.6% of all CPU, and ticks from 2.3 to 1.5% | 2,689 to 3,267 in four |
| The keys of a vote are prefetched | Misses in the cache's look-up mostly moved to the prefetch | 3,015 and 3,167 |
| A committed block whose keys are in memory plans no loads | `Engine.Prepare` fell from 4.2 to 2.5% | 2,831 and 3,326 |

All three together, in three alternating runs of 4 s on 15 nodes with 1M members:

| | 21efb68 | 934702f |
| --- | --- | --- |
| Atomic matches a second | 5,718, 6,038, 5,592 | 5,975, 5,394, 6,104 |
| As separate blocks | 6,851, 7,675, 7,377 | 8,307, 7,135, 8,184 |
| p50 in ms at 4,000 atomic | 19, 20, 27 | 13, 17, 15 |
| p99 | 61, 65, 79 | 40, 50, 43 |

The highest rate did not change measurably. The waits did, though their runs followed a test of contention that the two commits served very differently.
A run on 40M members passed its time limit, and gave no figure.

Trimming will not close the gap. It needs fewer entries: a `Finish` that travels inside its partition's next entry, or one step for all of a node's slots. Fewer partitions have not been tried.
