# How near the world event is

**The target is missed.** With 22 cores for the nodes and 10 for the generator, 400,000 operations a second are served and checked, but with an update p99 of 63 to 158 ms, not 5. At 250,000 it is 13 to 21.
Those runs had 4M members. The generator fills first, then the primary's socket threads, then its core.

## What stands in the way

The peaks bring 800,000 operations a second, of which 200,000 are updates. The node's shares are from one profile of 4 s: 40M members, about 340,000 a second, three nodes on 14 cores of a newer EPYC. The last column is an extrapolation.

| part | cost | where it goes | a peak needs |
| --- | --- | --- | --- |
| Generator | 20 µs an operation on Milan | The kernel has 38 to 46%. The rest is the client and the checker, and is flat | 16 cores, and has 9 lanes |
| Primary's socket threads | 2.9 cores | `sendto` 21%, `recvfrom` 11, drafts 20, moving members 5, waiting for whoever moves them 5, polling 8 | 7 or 8 threads, and 22 cores allow it 8 |
| Primary's core | 0.45 of a core, without its polling | Applying 36%, admitting 17, sending to backups 17 | About all of it. [Milan's tops out at 170,000 updates](tree-off-core.md#what-stands-in-the-way) |

So nine Milan lanes can be on time only up to a mean of about 225,000 a second, whatever the store does. No part has room to spare in a peak, and a fifth of all operations fall in one.

## The backlog of the long runs

A second run of 15 minutes, at 8c25d11, fell behind in second 384 and ended 52 s late. All 90 million writes were verified. The host had just withheld two cores for some seconds, but that passed and the backlog did not.
The primary's mean wait stayed under 10 ms, and up to 23 cores were idle. Each lane slept 2,300 times a second, and for 45% of the time, while it was 25 s late.

Nearly all of the samples in a mutex were in the checker's. It judged a row that had changed since its request by looking back over every later rise, under that mutex. So a late reply cost more, and made the next one later.
A lane is locked to its thread, so each wait also passed its processor through two other threads.

Rises are now chained by score and read without the mutex, and a lane polls for it before it sleeps. The check became stricter, since it now looks back over 262,144 steps and not 16,384.
The same commit reuses each operation's memory, and decodes a page in one pass. These were not timed apart. Three alternating runs of 4 s on a quiet Milan, with 22 and 10 cores, in ms:

| rate | | 8c25d11 | b2bdb86 |
| --- | --- | --- | --- |
| 250,000 | update p99 | 31, 27, 25 | 13, 21, 15 |
| | p99 of the generator's lateness | 24, 19, 20 | 7.7, 5.7, 8.3 |
| 400,000 | update p50 | 17, 6.3, 14 | 5.3, 5.8, 4.2 |
| | update p99 | 136, 71, 131 | 63, 158, 89 |
| | generator's µs an operation | 20.4 to 21.2 | 20.1 to 20.5 |

Neither build collapsed with nine lanes. That has been seen with 13, and **no long run has been made since the change**. The [first long run's backlog](long-event.md) began in the nodes, and that is still unexplained.
One attempt with 11 lanes had nodes so starved that they served a tenth of the load or less. The old generator was then 1.2 s late and the new one 8.7, so the cure is not proven.

We had suspected that the nodes became slower after c46b2b0. They did not: with 8M members on 18 and 14 cores, its p99 at 200,000 a second was 14, 55 and 19 ms, and that of 8c25d11 was 9.5, 10 and 12.
At 400,000, five of those six runs fell seconds behind with the generator about 60% busy.

## Beside Valkey 9.2

This was measured only on 7 and 5 cores of a busy machine, with 5M members: two runs of 4 s at each rate, Valkey's first. It had three I/O threads, saved nothing, and read a page by rank in place of `ZREVAROUND`. Update p99, in ms:

| rate | Tallow | Valkey |
| --- | --- | --- |
| 40,000 | 2.5, 8.4 | 3.5, 1.7 |
| 60,000 | 8.3, 6.1 | 15, 11 |
| 80,000 | 32, 23 | 30, 25 |

On so few cores the two are about level. The highest rates at 5 and 10 ms on 22 cores are not established. [Earlier runs](long-event.md#short-runs-before-the-tree-left-the-core) suggest about 100,000 and 150,000, where release 0.2 missed both at 100,000.

## Killing the primary

Two kills on 40M members, under `screens` at 120,000 and 140,000 a second, with 12 cores for everything. None was timed at the full rate. In ms:

| until the board was sealed | longest gap in updates | longest wait of an update | the generator's lateness |
| --- | --- | --- | --- |
| 97 | 123 | 508 | 258 |
| 42, under a profiler | 66 | 848 | 208 |

Noticing is most of the gap: the first failover itself took 12 ms. The long waits come afterwards. One process dials and fetches routes for 3,000 clients at once.
And in the second run the new primary started no socket thread in the half second that was profiled, probably because its mean of idle cores still counted the dead node's work.

## Tried besides

| idea | result |
| --- | --- |
| Lanes without cores of their own | p99 of 129 to 363 ms at 250,000, nearly all lateness |
| Lanes that spin, have short time slices, or are pinned without a locked thread (tag `event-trial-1`) | Lateness p99 of 0.9 to 1.6 ms against 2.7 and 3.8, in single runs, and no gain in the p99 of updates. A larger trial met a starved host. Not kept |
| A thread that waits for the tree yields its core after 10 µs | In slow peaks twice as much time goes to moves and the wait for them, so we guessed that the mover was queued behind a waiter. p99 was 40, 31 and 18 ms, against 32, 22 and 15. Not kept |
| The workload `screens`: the same operations, with a player's three reads sent together | It has 110,000 bursts a second in place of 310,000. On 7 and 5 cores it had a p99 of 19 and 30 ms at 140,000, which `event` has at 80,000 on a smaller board. It has no sound run on 32 cores. `event` remains the target |
| The client sends reads made within 50 µs to one node | Kept, since each read drew its node by itself and so split a packet. Its gain was not timed |
