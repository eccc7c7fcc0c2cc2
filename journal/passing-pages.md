# Increments that pass pages

**Decision:** `ZINCRBY` and `ZINCRTIE` do not wait for an earlier page of their connection, once memory is set aside for the longest reply that it could have (`front/conn/pages.go`).

## The problem

A write waited for each range read before it, which might yet be refused for its size. A read behind a write goes through the log. So [a clump took several commits](slow-updates.md#a-clump-takes-several-commits).

Scaffolding (tag `finale-scaffolding`) stamped each update in the generator and the primary, on one clock, and flipped switches every second. Five nodes had 8 cores of a quiet EPYC machine,
with 3,000 plain connections, 5M members and two socket threads that spin. These are the updates between p98.5 and p99.5, of 4 s each, in µs.

| stage | 30,000 a second, median | there, waiting | there, passing | 60,000, waiting | there, passing |
| --- | --- | --- | --- | --- | --- |
| From due until the node parses it | 303 | 395 | 400 | 658 | 425 |
| **Behind a page** | 13 | **1,198** | 0 | **1,945** | 0 |
| Until its sync is asked for | 71 | 297 | 787 | 917 | 1,035 |
| Until it commits | 650 | 1,185 | 2,321 | 1,328 | 1,376 |
| Applying | 95 | 163 | 368 | 352 | 505 |
| Until the client has the reply | 190 | 520 | 953 | 1,234 | 1,483 |
| All | 1,326 | 3,763 | 4,832 | 6,438 | 4,827 |
| p99 of each second, in ms | | 3.3, 3.5, 3.6, 3.9, 4.7 | 2.7, 3.0, 3.4, 6.7 | 5.1, 5.9, 6.5, 7.4 | 3.7, 4.1, 4.2, 5.8 |
| That, in a second run | | 3.4, 3.6, 5.0, 5.5 | 2.7, 3.2, 3.6, 8.2 | | |

The wait was nearly a third of a slow update's time. Without it a usual second gains about 0.5 ms at 30,000, and 2 ms at 60,000. At 30,000 one bad second outweighed that in both runs.
Release 0.2.0 has the same wait, so it was not what had made the p99 worse since.

## Options

| option | verdict |
| --- | --- |
| Let any write pass | A `DEL` could run behind a read that is then refused |
| Reserve by the average member, and spill the excess to disk, as pops do | A page removes nothing. One pipeline over a few long members could spill gigabytes |
| Have each board know its longest member | The entries that are ahead in the log can change that, and only the core would know it |
| **Reserve 256 KiB a member, when an increment comes behind the page** | The bound holds whatever the data. A page that nothing follows reserves nothing |

Reservations stop when a quarter of the buffers is in use, which is 20 pages of ten by default. Increments then wait as before. At 100,000 a second that happened in the peaks, where the core was full anyway.

The page may be running on the core when the increment comes, so one atomic word decides who was first (`proto/call/assurance.go`).
Writes that remove or overwrite still wait, since a crash between their commit and the page's reply would lose what the page showed. So does every write at the gateway, and every block.

## Whole runs

These took turns on one quiet machine, for 8 s at 30,000 a second and 5 s at 60,000. They are score p99s in ms. **At 30,000 Tallow is still behind both 0.2.0 and Valkey.**

| system | 30,000 | cores | 60,000 |
| --- | --- | --- | --- |
| `6345663` | 3.46, 3.28, 4.61 | 3.4, 3.3, 4.3 | 5.15, 6.30, 10.6 |
| That, with `--socket-threads 4` | 3.89, 4.32, 4.67 | 2.9, 2.8, 3.2 | 18.8, 6.37, 10.2 |
| 0.2.0 | 3.38, 2.73, 2.91 | 5.4, 5.2, 5.2 | 8.64, 45.6, 13.5 |
| Valkey 9.1 | 2.13, 1.61, 6.75 | 5.6, 5.1, 5.6 | 39.9, 9.15, 43.5 |

One run of `cb95105` with the Go client's tagged replies, on another machine, had 2.78 and 5.21, and an exact ledger.

The searches for the highest rates failed. On that second machine the host withheld up to 12 cores during them: Tallow did not survive 30,000, and the searches of 0.2.0 and Valkey 9.1 ended at 20,000 and 14,000.
On a busy machine with four cores for the generator, two pairs of searches with holds of 5 s gave Tallow 39,000 and 34,000 in the finale, and Valkey 9.2 26,000 and 21,000.
In the game they gave 16,000 and 26,000, against 12,000 and 26,000. All of these measure the machine, and not the systems.

## What is left

The commit is half of the median update, and a third to a half of a slow one. The log's write and flush took 140 and 155 µs, and 600 each at p99. The slowest seconds have stalls of several ms in any stage.

In 4 s of a scheduler trace without socket threads, the syncers' waits for a core of over 0.3 ms came to 262 ms. Of those, 166 were behind a node's main thread, and only 13 behind Pebble, which we had blamed.

| also tried | result |
| --- | --- |
| Short time slices for the loops and the syncer alone, so that they preempt other threads | No clear change |
| Backups that spin | 0.1 ms off the median commit, and no clear change at p99 |
| No sender thread | Much worse in one run, and better in the other |
| Four socket threads, which sleep | The median is 0.2 to 0.3 ms worse at 30,000 and 60,000 |
| One socket thread, or none, at 60,000 | p99 of 31 and 68 ms |
| `sched_yield` after each turn, for a syncer that waits on that core | No change in its waits, on a busy machine |
