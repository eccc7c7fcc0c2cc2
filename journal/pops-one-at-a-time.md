# Releasing pops one at a time

**Problem.** Release 0.5.0 [sent a gateway eight replies at once](pops-released-together.md), and told the backups of sixteen. A tester with a record of all requests (a model) killed a gateway, and lost up to 8 jobs of one list where 0.4.0 lost one.
Any design with *n* replies out can lose *n*, so the promise of one element allows one.

| replies out, pops announced | `LPOP` a second, 50 clients | lost with the gateway | and the primary | and every replica |
| --- | --- | --- | --- | --- |
| 8, 16 (0.5.0) | 4,400 to 5,200 | 8 | 16 | 64 |
| 1, 16 | 2,000 to 2,100 | 1 | 16 | 64 |
| 1, 1 | 1,300 | 1 | 1 | 64 |
| **1, 1, each after the last verdict's commit** | see below | 1 | 1 | 1 |

The rates are from rough builds, in three runs on a busy machine.

## The design

- The backups hear of a pop only when those under it have been delivered. Early replies, and the gateway's code that ordered them, are deleted.
- **An owner confirms a pop after it has written the reply.** It used to do so as the reply reached it. The verdict frees the next pop, so a thread that stalled before its write could have had several unsent replies when its process died.
- **From level 7, a reply leaves only when the verdict under it has been applied.** A black-box checker killed all nodes at once, and lost 19, 24 and 30 jobs of a key, since what the backups hear is in memory. Now the log itself proves that a pop with a lock under it was never released, so any successor withdraws it. That needs no new record, unlike [syncing what the backups hear](bugs/Q2.md#syncing-what-the-backups-hear). In 31 more faults, mostly kills, no key lost more than one pop at a time.
- A gateway is asked ahead for the next pop behind its own, and the backups hear of that while the verdict commits. So a pop takes one commit and one round trip. After a commit of over 10 ms the gateway is asked again, since it may have frozen.

## What followed from the lower rate

| effect | cure |
| --- | --- |
| Thousands of workers wait longer than any timeout | Waiting for a key whose pops are being delivered is progress, for five minutes |
| A push waited for a whole stack, now of 64 commits | A stack has 4 places, and one more for each 16 waiters |
| Each verdict had the whole line sorted, several times | A line of over 256 is reviewed at most once in 5 µs for each waiter |

## Cost

**A busy key passes a fifth to a half as many plain pops as in 0.5.0.** No quiet machine was at hand. These runs were at loads of 90 to 190 on 32 cores, and the builds alternated for the first two through a gateway.

| a second, on one list | 0.5.0 | now |
| --- | --- | --- |
| `LPOP`, 50 clients through a gateway | 1,154 and 2,317 | 1,017, 362 and 455 |
| The same at the node | 1,983 and 2,569 | 797 and 659 |
| A script that pops | 729 and 1,425 | 828, 393 and 512 |
| `LPOP`, 4,000 clients at the node | not run | 892, with no error |

At loads over 350 it was a tenth: 180 to 480 through a gateway, against about 2,000.
The floor is one commit and one round trip for each pop, which was also that of 0.4.0.
But 0.4.0 made the pops of a slow line final, and 0.5.0 released a stack in one commit. So a slow disk now costs most: at a load of 870, where a commit seems to have taken 200 ms, a key passed 5 pops a second, and 64 without the wait for the verdict's commit.
Each withdrawal takes a commit too. There, 1,400 workers a second that sent `BLPOP` and left at once starved the others, with or without that wait, and some of those got `TRYAGAIN`.

A pipeline of 16 pops also takes more [counted work](../internal/testing/pathwork/testdata/work.txt): 2.6 times as much through a gateway, and 1.6 times at a node. That of a lone pop has grown by under 5%.

**Wrong guess.** One reply and one announcement seemed to give the bound. They gave it only while some backup stayed up.

## The floor is one synced write for each pop

Let two replies of a key leave with nothing synced between them, and then cut the power of every machine. The disks look the same as if neither had left. No job may be delivered twice, so both pops must run, and two jobs are lost. So a bound of one needs a sync between any two replies.

The design is at that floor where syncs are slow. These are a second's requests on one list, at a load of 390 to 550 on 32 cores.

| a sync takes | one client's `RPUSH`, at the node | 50 clients' `LPOP` | `RPUSH` through a gateway | `LPOP` |
| --- | --- | --- | --- | --- |
| 8 ms, by `--simulate-log-delay` | 98, 97, 90 | 96, 87, 91 | 94, 78, 41 | 91, 67, 47 |
| What this disk takes | 618, 610, 770 | 266, 347, 521 | 556, 447, 480 | 235, 266, 298 |

On a fast disk a pop takes up to twice as long as a lone write. That was not traced, and is the most that any exact design could win back.

**Where to go on.** A client that sent a receipt would need none of this, and a request ID is such a receipt. For plain clients, a pop with a count moves many jobs in one turn.
