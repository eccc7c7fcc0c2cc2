# Socket threads that follow the load, and no claimed cores

**Decision:** a node has up to 16 event loops, and runs them on its main thread or on 1, 2, 4, 8 or 16 socket threads. It sets no affinity.
This replaces the claims of [cores.md](cores.md), which last ran in `ef07051`. [Threads that spin are pinned again](pinned-threads.md).

## The problem

With two loops at most, even `ECHO` had a p99 of 17 to 28 ms at 200,000 a second. A promoted backup took 900 ms to start them.
Claims made the finale's peak use 5.2 cores, a node that restarted itself kept its narrowed affinity, and the quota of an enclosing cgroup was missed.

The floor is the kernel's. On an EPYC virtual machine, over loopback, a packet's `recvfrom` and `sendto` cost more than its parsing, reading and rendering together ([drafts.md](drafts.md)).
On a Xeon they take 7.4 µs, so the event's peak of about 480,000 packets a second needs 3.6 cores for them alone.

## Design

Moving a connection between threads would mean moving its timers and the calls under way. So connections stay with their event loop, and whole loops move.
Each loop's epoll set is nested in that of the thread which runs it, and a move is two system calls. A quiet node has sleeping goroutines and some descriptors more than before.

The work is judged every 10 ms, and threads are kept for 5 to 10 s. Our first rule gave each node idle cores in proportion to its own use.
That would have kept a promoted backup on one thread for a second, so now idle cores beyond three are anybody's.

## Measurements

Five nodes had 8 cores of a quiet machine, with 3,000 connections and 2M members, at 30,000 operations a second. There were three alternating runs of 5 s at `69fb859`.

| design | cores | update p50, ms | p99 |
| --- | --- | --- | --- |
| Claims | 5.1 to 5.5 | 0.99 to 1.10 | 2.7, 3.1, 2.9 |
| Socket threads from half a core of work; all threads poll for 50 µs | 3.0 to 3.1 | 1.30 to 1.43 | 3.3, 4.3, 3.3 |
| That, without polling | 2.4 to 2.7 | 1.38 to 1.68 | 3.6, 4.3, 3.0 |

At 120,000 all three shed load in some runs, in most of which the generator stalled.

We compared polling for 0, 50 and 2,000 µs, and socket threads on disjoint cores, in the event at 300,000 a second on 22 cores. That decided nothing.
All twelve runs shed load, with a p99 of 240 to 690 ms: the generator was 78% busy on its 10 cores before any peak, and ran 50 to 160 ms late. Two more attempts met a starved host.

A busy share says little, since a thread fills spare time with smaller batches. So `22cc15d` starts socket threads only once the main thread's passes take 300 µs, and lets that thread poll for 1 ms.
These are three alternating runs of 4 s against `c71300e`, so they include the runs of updates and the drafts. The host withheld time in all of them, and much in those with a star.

| load | design | cores | update p99, ms |
| --- | --- | --- | --- |
| Finale at 30,000, 1M members, 8 cores | Claims | 4.8 to 5.4 | 3.5, 7.5*, 5.2* |
| | **By the length of a pass** | 2.8 to 3.0 | 4.4, 33*, 6.4* |
| | By the busy share, with the same polling | 2.9 | 3.3, timed out*, 16* |
| The same at 80,000 | Claims, which shed load each time | 5.2 to 5.6 | 610, 29*, 135* |
| | **By the length of a pass** | 4.1 | 6.9, 11,700*, 29* |
| | By the busy share | 4.1 | 14, timed out*, 9,700* |
| Event at 150,000, 3M members, 22 cores | Claims | 5.5 to 6.4 | 61*, 56, 319 |
| | **By the length of a pass** | 8.2 | 30*, 10.5, 7.8 |

In the two stalls of seconds the generator was just as late. The choice between the two rules rests on one calm run, in which each won at one rate.

## What is left

[slow-updates.md](slow-updates.md#what-claimed-cores-gave) has since let two socket threads spin.
The finale's peak takes 3 cores, but its median is 0.2 to 0.3 ms higher than with claims, and its p99 0.4 to 0.9. Threads that sleep also seem to suffer more on a starved host.
The event at 400,000 could not be measured: even without peaks, the generator fell seconds behind. No request was refused, and the primary used 7.7 and 8.7 cores in the two calmer runs.
