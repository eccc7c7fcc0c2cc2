# Less for the core in each update

**Decision:** the goroutine that changes a hot board's tree also looks up members while their entries commit, and fewer cache lines pass between processors. An update still runs the same code as any other write.
The core's own work on an update fell by a fifth. **The aim was a half, and it is missed.**

## The problem

The world event's peaks fill the primary's core, so each tenth off it is about 6 ms off the p99. On 40M members, 15% of the core's time went on looking members up, and 30% on applying. No line of the rest had over 2%.

## Method

Three nodes held 10M members. The primary had four EPYC cores, and 32 imitated edges offered 170,000 or 200,000 updates a second. The backups and the load ran on very crowded cores, so the log was always long, as in a peak, and no latency could be measured.
`perf` sampled the primary 5,000 times a second. The host's speed varied twofold from one run to the next, so the figure is **the core's time over the socket threads'**, both outside the kernel. Those threads were hardly changed, and the ratio repeats within 5%.

These are four alternating runs with a mark for each ten updates. All three builds have marks in bundles.

| build | the core | the tree's goroutine | the core in µs, with its system calls |
| --- | --- | --- | --- |
| `439bab30` | 1.70, 1.66, 1.57, 1.69 | 0.71, 0.67, 0.67, 0.73 | 6.0, 6.4, 4.9, 4.1 |
| All changes but looking ahead | 1.43, 1.42, 1.43, 1.41 | 0.50, 0.45, 0.44, 0.47 | 3.3, 5.3, 5.0, 4.8 |
| **All** | 1.30, 1.27, 1.34, 1.32 | 0.69, 0.60, 0.63, 0.61 | 4.5, 3.2, 4.2, 2.7 |

A backup's core took 2.3 to 3.5 µs before and 1.7 to 2.6 after, so it keeps pace.

## Looking ahead

A look-up reads three distant pages: the table's, the name's and the leaf's. Each took about 70 ns even in a batch of 64, where a small program needs 13 to 25. We suspect the walks of a virtual machine's page tables, but had no counters to show it.

| design | verdict |
| --- | --- |
| Spread the prefetches among the entries, so that work hides them | In a small program they cost the same, in bursts of 320, 20 or 5 |
| The score beside the name | Not built. It spares one page of three and a lock, for 8 bytes a member at every replica and edge |
| Socket threads look members up | Not built. Their batches are small, the tree's goroutine shuts them out for a quarter of the time, and backups gain nothing |
| **The tree's goroutine does, between its moves** | It is awake already, and has the whole commit time |

The core hands it the payloads of entries that have 128 others ahead of them, 64 at a time. So a short log, as in the finale, costs one comparison a turn. The core never waits for the answer, and looks up whatever is missing.

The goroutine reads a shown edition, as any reader does, and so knows exactly how many moves the tree has had. The core takes a score only if the queue is the same, has not been restarted since, and has had no later move with that member's hash.
For that the chains of moves now reach 8,192 back. Older findings are refused. Nothing depends on the entries themselves, which may never commit. Without the check of later moves, three tests fail, among them `TestLookingAheadChangesNoReply`.
Four million updates through a killed and then a paused primary left every score right.

It costs 0.4 µs on the tree's goroutine to save the core about 0.3, and 150 KB more for each shared set of over 4,096 members.

## Each change by itself

Times are ns an update, from single profiles before and after, unless a ratio is given. The host's speed blurs them by a tenth or more.

| change | effect |
| --- | --- |
| Looking ahead | The core's ratio from 1.42 to 1.31 |
| Two places for each known score, where batches used to push out their own members | A look-up in the midst of applying, from 109 to 33 |
| Batches of 64, the table's segments fetched first, and the leaves' lock asked for early | Look-ups in the preview from 730 to 530, and waits for the lock from 140 to 45 |
| The fields that every request uses lie in 7 lines, not 11. Held requests are fetched ahead, their queues are reused, and an entry is made in its place | Admission from 1,050 to 580, and ending a request from 215 to 170 |
| A hot key's slot is hashed once | Describing the request ID, from 92 to 60 |
| One search for each new ID, smaller copies of the limits, and six more of that size | The engine alone, in four alternating pairs: 1,031, 961, 933 and 890 to 889, 865, 852 and 834. That includes the next row, at 384 |
| The tree's goroutine starts at 256 moves, not 128 | Wake-ups took 57 at 128 and 23 at 384. We chose 256, since a reader may have to make that many first |
| It prepares 64 moves, not 128, and fetches the branches' addresses first | Its ratio from 0.76, 0.81 and 0.83 to 0.72, 0.75 and 0.79 |
| The committer fetches a layer's sorted changes ahead | Its misses from 185 to about 20 |

## What failed

- Loads in place of prefetches for writing made the core wait longer.
- Fetching a leaf's grandparent gained nothing that we could measure.
- We blamed a shared line of the random generator for 130 ns in `Propose`. It was a copy of the entry, which waited for earlier stores to requests that were still in another processor's cache.

## What stands in the way

This is the quickest run above, in µs.

| part | time |
| --- | --- |
| Applying a bundle, of which the command itself is a quarter | 1.0 |
| Sends, and waking the log's writer and the socket threads. It shrinks as turns grow | 0.6 |
| Admission | 0.35 |
| Decoding and previewing | 0.3 |
| Ending requests, the log, frames and the rest | 0.45 |

Applying takes as long in a loop with warm caches, so it is instructions. They lie in some sixty functions, and none has 50 ns. A loop of its own for score updates would save an estimated 0.7 µs, but would state a second time how IDs, limits, grants, versions and rings work.
The socket threads' 2.2 µs are as flat, and were left alone. Pebble spends 0.4 µs on adding each layer's 1,024 buckets to its memtable, which larger layers would spread.
