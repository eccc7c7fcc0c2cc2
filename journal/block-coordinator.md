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

The last two rows don't use that memory, so they show the noise. With it, no worker got more than two blocks ahead of another. [Convoys](convoys.md) came later, and so did [reserving a pivot that can't be locked](bugs/deadlock-at-an-unlocked-pivot.md).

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

One gain is left unbuilt: a connection's next block could prepare while its last one is decided.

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

## Fewer messages

We next guessed that messages, syncs and wake-ups were the cost, and that a few large nodes would batch better. Both were wrong.
Single unpaced runs of 5 s at 8c25d11 and its parent, on 22 cores, with 1M members and 500,000 players:

| nodes | change, each on top of the last | atomic | separate | atomic p99 at 4,000, ms |
| --- | --- | --- | --- | --- |
| 6 | | 3,709 | 6,855 | 137 |
| 12 | | 6,198 | 7,879 | 56 |
| 12 | The gateway collects a tenth as often | 6,129 | 8,077 | 59 |
| 12 | Its loops all wake once a millisecond | 6,498 | 8,724 | 35 |
| 18 | | 5,380 | 9,364 | 47 |
| 12 | 256 partitions, not 4,096 | 6,955 | 8,553 | 34 |

A node applies entries on one thread, so few nodes leave cores idle. At the highest rate batches are large already, and the kernel has little over a quarter of the time.
In a profile of six nodes on 11 cores, with both changes to the gateway, a match took 2.2 ms:

| part | share |
| --- | --- |
| The gateway | 25% |
| Applying entries, on three replicas | 17% |
| Prefetching for them and for messages | 12% |
| The rest of the nodes' loops | 21% |
| Pebble | 10% |
| The log's writes and syncs | 4% |
| Go's scheduler and collector, huge pages and the rest | 11% |

So 10,000 a second would fill all 22 cores, and a p99 of 20 ms needs about half of that cost.

| option | verdict |
| --- | --- |
| Keep the vote's changes, so that commands do not run twice | Not built. All votes together take 1.3% |
| One request for each node | Not built. Steps for one node share a write already, and its partitions still need an entry each |
| A `Finish` inside its partition's next entry | Not built. At 10,000 a second that comes 40 ms later, and the keys would stay locked meanwhile. A `Finish` already shares its frames and syncs |
| Steps leave on a beat of 1 ms (7d801c7) | Taken out. At 2,000 a second on 11 cores and tmpfs, p99 was 33 and 27 ms, against 41 and 16 without |
| The gateway's loops wake on that beat | Not kept. It gave 31 and 23 ms there, but 35 against 59 and 39 against 78 in two single pairs on 22 cores and a disk. It would delay every other command too. It deserves a quiet machine |
| A build guided by this profile | Not kept. 3,425 and 3,481 a second on 11 cores, against 3,031 to 3,543 in three runs without |
| 64 MiB of ballast in the gateway's heap | Kept. Rarer collections took the gateway from 1.8 to 1.5 cores at 2,000 a second |
| Reads without locks | Kept, below |

## Reads without locks

A block that only read logged two entries in each other slot and one at the pivot. Where it met a match, one of the two began again.
It now reads the other slots, then the pivot, and then checks the others' versions (`coordinator/peek.go`). A node runs each as an ordinary read, so the engine has no new case.

The price is a third round, and six if a key changes meanwhile. The benchmark's readers aim at a match under way, so theirs usually does, and they wait about twice as long as a match.
After two such tries a block takes locks, or a busy key could starve it. The simulator catches three ways to break the order of the rounds, each within a second.

## On 40 million members

One cluster of 14 nodes at 615d776 had 22 cores, a million players and 400 connections. Runs of 9 s alternated between its gateway and that of b2b739b, which has no ballast and locks for reads.
The host withheld up to 3.7 cores, and a time limit cut the third round short.

| | b2b739b | 615d776 |
| --- | --- | --- |
| Atomic matches a second, unpaced | 5,090, 5,061, 5,580 | 5,138, 5,057, 5,779 |
| As separate blocks | | 6,320, 6,684, 7,678 |
| p99 in ms at 4,000 | 1,090, 700, 69 | 93, 59 |
| At 3,000 | | 56 |
| At 2,000 | | 30, 13 |
| At 1,000 | | 19 |
| A read's p50 in ms, unpaced | 89, 85, 81 | 108, 106, 101 |

The highest rate did not change. Nor can we claim the shorter tail: the host withheld more in the older gateway's two bad runs. No atomic run showed half a match or a wrong account.

## A stalled COPY

Once in 20 runs, a test's `COPY` across slots met the gateway's timeout of 1.5 s, and the test was given 30 s. We took that back, and ran its first part 450 times on a busy machine, with each step and slow sync logged.
Two runs took over 2 s. They were separate clusters, in the same two seconds, and all six nodes' syncs took 0.8 to 1.1 s, several ending in the same millisecond. No step was lost, repeated or swept. So the shared disk had stalled.

That command was more exposed than others, since it made five commits in a row. The fourth only added the expiries, and sent the whole value again to do so. They now travel with the value.
Restarting the timeout at each vote was rejected: it must end before a stock client's own, which would send the command again.
With four commits the test passed 20 runs alone. It then timed out in a run of its whole package, at a load average in the hundreds. That run was not traced, so its cause is unproven.
