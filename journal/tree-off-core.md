# A hot board's tree leaves the core

**Decision:** the core reads a member's old score and queues its move. Whoever first needs the moves makes them: a socket thread with a read, or a goroutine once 128 have gathered.
On a huge board that takes about 40% off applying. It does not meet the world event's p99 of 5 ms, since the core is still full in the peaks.

## The problem

On an EPYC Milan virtual machine, with 40M members, 100,000 updates and 50,000 reads a second, the primary's core was 87% busy. The event's peaks double that rate.

| µs an update | Milan | a newer EPYC | the newer, afterwards |
| --- | --- | --- | --- |
| Changing the tree | 1.1 | 0.7 | 0.1 |
| Prefetching it | 1.4 | 1.1 | 0.55 |
| Waiting for readers to leave | about 0.3 | 0.5 | 0 |
| The rest of applying | about 2 | 1.8 | 1.65 |

Data folders in `/dev/shm` changed no percentile, so the disk is not the limit. A sync there took 0.13 ms.

## Where the old score comes from

A reply needs it, and it lies in a leaf that another thread is changing.

| design | verdict |
| --- | --- |
| The score beside the name | The simplest, and about 0.15 µs quicker. But it takes 8 bytes a member, and a huge board is at its goal of 75 already |
| That, without the name's leaf number | 4 bytes. Every rank would then descend, and need a score as old as the tree |
| The tree's thread looks scores up while entries commit | Needs hooks where entries are logged, and a second way for when it is late. It has [since been added](core-per-update.md#looking-ahead) |
| **The core reads the leaves, 32 at a time, between two of the mover's moves** | No memory. A member with a move in the queue is found there, by a chain |

## Who makes the moves

A thread of its own would need waking for each run, or a core to spin on. Readers must wait for the moves anyway, since they must see all that was applied before they came. So the first of them does the work.
A reader prefetches while the others still read, and shuts them out only to move: 0.65 µs a member, where the core had held the lock for 2.5.
The core can always do it too, so no result depends on a helper, and the replica's rules for drafts are unchanged.

The partition's state and the key's record are published with each batch, so a draft's position is exact. Rollback is one more move.
A panic in a move is kept, and raised in the core's next use of the set.
We first tested with one board only, and missed a wrong answer: a block that took one set's tree back was shown without the queued moves of another. All editions are now shown by one function.

Adding or removing a member changes the table that readers search, and a rank read behind a change in the same run needs unpublished moves. For those the core takes the tree back until 128 changes in a row have been plain.
So **a board gains little while more than about one update in 200 is a new member's**, and stock clients that pipeline a rank behind each update gain nothing. [Additions have since joined the queue](bundles.md#new-members).

## Each change by itself

The prefetches were switched every 17 ms in one primary, at 300,000 operations a second on 40M members. These are profile samples in three runs, without and with. Parsing, which none of them touches, varied by 6%.

| change | where | samples |
| --- | --- | --- |
| Fetch confirmed reads six ahead | Core, finishing reads | 281 to 171, 272 to 145, 289 to 153 |
| Fetch a write's reply buffer before its run | Core, runs | 989 to 957, 891 to 877, 973 to 926: within the noise |
| Fetch a draft's buffer before the lock | Socket threads, under the lock | 5,735 to 5,229, 5,583 to 5,193, 5,175 to 5,072 |
| Fetch a finished call and its reply | Socket threads, sending | 2,503 to 2,352, 2,472 to 2,322, 2,663 to 2,492 |

A tick looked at every held request for an expiry. With 100,000 held on 3,000 connections it took 4.9 to 7.5 ms of each 25, so a backlog slowed its own draining. It now skips connections that have expired nothing, and takes 0.8 to 1.2.

## What it costs elsewhere

On 2M members the tree is cheaper, and the queue takes only a fifth off applying. The helper then uses 1.2 µs to save the core 0.5.
In six alternating pairs on a busy machine, pipelined updates ran at 227,000 to 263,000 a second before and 214,000 to 279,000 after: no clear gain.
At the finale's 30,000 a second the three nodes used 2 to 7% more CPU in four pairs, and a quarter more in two. Loading took the same time. The tails were the machine's.

## The whole cluster

We have no sound alternating comparison. These are update times in ms for the finale at 150,000 a second, of which 100,000 are updates, with 3,000 Go clients and three nodes on 22 Milan cores.

| run | before | after |
| --- | --- | --- |
| Calm host, p99. Before is two runs on 40M members, and after is one on 10M | 44, 48 | 23 |
| The run just ahead of that one, with the queue switched off. It was the first after a load and a restart | 8,300, with refusals | |
| Starved host, 40M, three alternating runs, p99. All had refusals | 991, 514, 1,835 | 4,489, 684, 218 |
| The same with the primary killed, longest wait | unfinished, 5,243, unfinished | 4,620, 975, 127 |

In the last two rows (`tree-trial-3`) the host withheld a tenth to a third of all CPU time, and the generator was up to seconds late. They decide nothing.

## What stands in the way

The tag `tree-trial-2` has probes, and a generator of plain RESP that is cheap enough for 400,000 a second on ten cores. With 10M members on Milan, and the reads spread over all three nodes, these are single runs:

| | update p50 in lulls, ms | in peaks | p99 | some refused |
| --- | --- | --- | --- | --- |
| Moves on the core | 46 | 60 | 448 | yes |
| Moves queued, with no collections | 2.6 | 23 | 175 | yes |
| Moves queued, socket threads not spinning | 3.0 | 27 | 121 | yes |

The run with neither switch is void: it got redirects, as did one that tried longer spinning. The host starved the last six of the twelve runs.

In the second row the core spent, for each update: 2.2 µs in runs, 1.0 previewing, 1.2 admitting it and its read, 0.4 on held requests, and about 1 in the replica and the log. Sends and wake-ups took 1.3 more, which shrinks as turns grow.
So that machine's core tops out near 170,000 updates a second, and the peaks ask for 200,000. The same code takes 3.5 µs on the newer one. The profile is flat now: no function but the prefetch has 4%.

| next step | estimated gain |
| --- | --- |
| Socket threads look up a write's member and score, and the core checks them against a longer queue | 0.8 µs |
| Socket threads confirm their own drafts, by a round that the core publishes | 0.2 µs a read |
| The core wakes one socket thread, and that the others | 0.5 µs |

Even with time to spare the tail is over 5 ms there. At a quarter of the event's rate the p99 was 9 ms, and between 3 and 5 in the last four seconds of that run.
Each node also collects garbage every 4 to 5 s, for 8 to 18 ms, which over three nodes is close to 1% of the time. Its effect was not isolated.
