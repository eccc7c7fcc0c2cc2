# The longest wait when the primary is killed

**The finale meets the target of 150 ms. At 100,000 updates a second the Go client [now does too](#socket-threads-at-a-takeover).** For a while both missed it, since the log's asynchronous writes [kept a killed process's sockets open](one-write.md#threads-in-place-of-aio).

## Method

Temporary counters in the generator and the nodes were sampled every 5 ms, and lined up with the kill and the controllers' log. There were five nodes, 5M members and 3,000 clients, on a 32-core machine that ran nothing else.
The builds were 631afdfd and its successor with [commits on a quorum](sent-to-all.md). Both came before bundles and the new write path, and the generator was the Go client in both of its modes.

## The finale

| ms after the kill | |
| --- | --- |
| 17 | The process's sockets have closed, and the partition is being sealed. The kernel first takes down its memory |
| 23 | A candidate is recorded |
| 33 | It serves |
| 62 and 68 | The longest wait, in two runs |

## 100,000 updates a second

The board was served again after 34 to 39 ms, and the longest waits were 3.1 to 3.8 s, with errors. A fourth run had collapsed before the kill, on a starved host.
But updates had waited 150 to 450 ms before the kill too. The new primary's core was 95 to 100% busy, and applied 88,000 to 114,000 a second. So the backlog never shrank. It grew to 30,000 requests, and shedding began after 0.5 to 1 s, with up to 280,000 resends a second.
Only in the first 400 ms, while it also took over cold partitions, started socket threads and collected garbage, did it apply less: about 60,000 a second.

Reconnecting was not the largest cause. The run in the Go client's own protocol, whose connections were open already, still had 3.1 s.

## The p99 of 41 and 399 ms

Neither came back in two runs, which had 14 ms, so this is an explanation and not a proof. The 399 was on a host that withheld cores, and a kill's backlog drains only as fast as there is CPU to spare.

The trace did show a cost that only that benchmark had. Its clients were the Go client as a plain cluster client, in one process. `CLUSTER SLOTS` names backups by their read ports, so each of the 3,000 dialled one at the kill.
Each also fetched and parsed all 4,096 ranges, at the kill and again at the end of the move, which is where the run of 41 ms had its longest gap. The generator went from 2 cores to 7 and to 5. Stock clients are [now played](lean-generator.md) without either.

## Tried, and not kept

A node without a replica names the dead primary in `MOVED` until the map changes. We guessed that stock clients lose time by backing off then, and had it name a backup once the primary's link had closed.
In three turns each, 500 clients paused 0 to 3 times either way, and the longest wait was the same. The map changes within a few ms of that close.

## With bundles and the new write path

These are two runs each of fa9ff8a8 and its parent, which differ only in a test, on another quiet machine. The times are in ms.

| load | longest wait before the kill | until the seal | longest gap | longest wait |
| --- | --- | --- | --- | --- |
| The finale, stock clients | 6, 7 | 91, 72 | 126, 106 | 222, 163 |
| 100,000 updates a second, the Go client | 22, 53 | 91, 92 | 129, 169 | 305, 635 |
| The same, stock clients | 1,402, 758 | 90, 122 | 175, 216 | 1,729, 1,704, with refusals |

The finale's runs lasted 11 s and had a move, which cost 21 and 25 ms. Their p99 was 80. Stock clients overloaded the primary at the higher rate with no fault at all, which has not been traced.

## Without asynchronous writes

These are three runs each, in turn, on a quiet machine, with 5M members. The two loads ran side by side, on one disk. The generator marked the Go client's runs, and one finale with threads, as void.

| ms | with AIO | with threads |
| --- | --- | --- |
| Until the last of 3,000 clients' sockets has closed | 114 to 143 | 48 to 60 |
| The finale: longest gap | 123 to 139 | 29 to 55 |
| **The finale: longest wait** | 177, 207, 262 | **58, 67, 79** |
| 100,000 updates a second, the Go client: longest gap | 110 to 132 | 38 to 59 |
| **Its longest wait** | 226, 229, 230 | **119, 161, 214** |

In the slowest 1% of the Go client's updates, the new primary's largest stage was the wait in its sockets, unread: 47 to 137 ms.
The generator adds up to 37 ms of its own, since it closes 3,000 connections on a few cores, where real clients have a machine each.

## 100,000 updates a second, by client

These are the longest waits in ms, in three runs each, in turn, of b04287e4 alone on a quiet machine. The board had 2M members, and a run took 4 s. A star marks a run that the generator called void.

| | by default | with `--socket-threads 4` |
| --- | --- | --- |
| The Go client | 90*, 151*, 174* | **61, 67*, 70** |
| Stock clients | 1,671 to 1,901, two of them void, with refusals | 289, and twice 1,778* or 2,523* with refusals |
| Through four gateways | 2,310 to 2,998, with refusals | 141, and twice about 2,700 with refusals |

Fixed socket threads halve the Go client's wait. That suggests that the new primary starts its own too late, though the flag also makes the event loops fewer. The policy has not been changed.

**The other two rows show overload, not the failover.** In every run with refusals, updates waited 0.8 to 1 s in the second before the kill. A pass of the apply took 9 to 13 ms, where the Go client's took 0.3.
In the one run that gateways kept up, they hid the kill: no client sent anything again, the gap was 26 ms, and that second was no worse than the others. The dead node's sockets closed in 7 to 19 ms, since it had few.

## Socket threads at a takeover

A busy backup now starts its socket threads when it is to lead a partition with a hot key. These are two runs each, in turn, of the Go client at 100,000 updates a second, on a quiet machine with 2M members.
The longest waits were 104 and 92 ms before, and **82 and 72** after. The gaps were 33 to 38 ms either way. The later build had other changes too, and the generator was over 1 ms late in one run of each.

Why stock clients overloaded the primary is in [another page](logged-reads.md). One kill with them since had a gap of 43 ms, no refusal, and a longest wait of 163, which **misses the target**.

## What is left

The kernel still frees a dead process's memory before it closes the sockets. In a C program on a busy machine that took 16 to 27 ms for 3 GB on huge pages, and 55 to 59 ms for 500 MB on small ones.
So a board of 40M should add about 20 ms with huge pages, and over 300 without. No node of that size was killed.
