# Releasing pops together

**Superseded in part.** Stacks stay, but their replies are [released one at a time](pops-one-at-a-time.md) again, and early replies are gone.

**Problem.** Fifty workers on one list got about 550 pops a second, where 0.3.0 gave 15,000. A [provisional pop](provisional-pops.md) had its key for a whole commit, and [stacked pops](released-replies.md) formed only after 100 ms in line and still left one by one.
To keep long lines from timing out, pops became final after certain waits. Those were most of the manual's exceptions.

**The goal was 0.3.0's rate, and it is missed.** The rate is now 10 times 0.4.0's, and about 40% of 0.3.0's.

## The floor

With 50 clients that each wait for their reply, the rate is 50 over a pop's wait. In 0.3.0 that was a read and a commit, about 3 ms here. A pop that can be withdrawn needs more, whatever the design.

| step | why it can't go |
| --- | --- |
| A commit | If everything crashes after the reply, the pop must count |
| A round trip to the gateway, after the commit | One that froze during the commit must not cost a job |
| Then one to a backup | The next primary must know which replies may have left ([Q2](bugs/Q2.md)) |
| A second entry, which shares a later commit | The client may leave until the very write |
| The replies of one list leave in order | If `b` is delivered and `a` then goes back, no order of the requests explains it |

A build that ignored the last row passed 7,900 to 9,400 pops a second, beside 13,600 to 17,500 for 0.3.0. So the first four rows alone cost about half, on this machine.

## Designs

`valkey-benchmark -c 50` on one list through the gateway, in three alternating runs. All processes shared 8 cores of a busy machine. These builds had no bound on a gateway's replies.

| design | `LPOP` a second | `BLPOP` |
| --- | --- | --- |
| 0.3.0: pops are final | 13,559, 17,467, 16,393 | 14,018, 21,015, 17,699 |
| A. Always stack, and release each reply on the last one's verdict | 708, 803, 832 | 804, 876, 910 |
| B. One stack in each commit, released together, and the next once that has ended | 4,678, 5,437, 8,374 | 3,751, 3,617, 4,022 |
| **C. Pops join a stack at any time, and are released together** | 5,802, 7,029, 7,989 | 3,307, 3,927, 4,159 |
| D. Release in any order | 7,863, 9,367, 7,952 | 6,948, 8,474, 8,146 |

A, B and D were each C with one condition changed: in `maySendEarly`, `Gate.letsJoin` and `turnOf`.

D stands for running a pop at once and keeping an undo record. It has the messages and entries that such a design would need, but no undo was built, and it still rehearses, which was 4% of the primary's time.
That design would gain about a fifth for `LPOP`. But an element would go back behind one that was delivered, which is not linearizable, and a script has no inverse. With D, `TestBusyListStaysInOrderWhileWorkersLeave` fails at once.

## The design

The rules are P4 and P5 in `proto/twophase/doc.go`. The order of replies needs no round trip if one process has all the sockets. So the primary sends a gateway several replies at once, and each names the run of the pop under it.
The gateway looks for a hang-up, passes a reply on, and so frees the next. If a client has left, it withdraws that pop and never uses the replies over it. Their requests are still open at the node, which runs them again in their places. So the gateway needs no logic for retries.

- A reply names a run, by its lock's version, and not a request ID. A pop that is run again keeps its ID, and a stale reply must not pass for the new one.
- Each pop [runs at its own time](bugs/stacked-pop-at-an-earlier-time.md), since a stack may now last for ever. It ends as soon as any other request waits for the key.
- A pipelined pop's entry names the pop before it, and shares its fate. Otherwise it could pass one that is started again.
- Between gateways, and for replies over 16 KiB, the verdict still makes its round trip.

| change | its own gain |
| --- | --- |
| Stacks and early replies, with no read before a pop that follows another | 470 to 4,000 |
| Trimming away equal list pops in a rehearsal, and one verdict for a run of replies. Measured together | 4,000 to 6,700. Rehearsals had been 22% of the primary's time, and 37% of a backup's |
| Handing `BLPOP` its reply without waking its goroutine | About 3,200 to 4,200 |
| Not judging thousands of equal waiting pops one by one | 2,100 to 4,800 with 2,000 clients |
| No lock for an empty array from `ZPOPMIN` | 540 to 15,700 polls of an empty set |

## What it costs in safety

A reply that has left the primary is lost if its gateway dies, and each waits there for those before it. So the loss grows with the rate. These are the jobs lost in ten kills of a gateway with 50 busy workers.

| | mean | most | `LPOP` a second |
| --- | --- | --- | --- |
| 0.3.0 | 24 | 42 | 15,000 |
| 0.4.0 | 0.3 | 1 | 550 |
| Up to 64 replies at once | 11, and 16 in another run | 49 | 8,720, 7,848, 5,943 |
| 16 | 9 | 16 | 7,894, 7,889, 7,013 |
| **8** | 4, and 5 in another run | 8 | 7,138, 6,795, 6,282 |
| 4 | 3 | 4 | 5,242, 5,076, 5,330 |

With 8, the jobs lost are those of about 0.7 ms of work, and in 0.4.0 they were those of 0.55 ms. So each pop is at risk for about as long as before. The bound also caps a key at 8 pops in a round trip.

## Results

Three alternating runs, at loads of 60 to 120. The third was disturbed.

| pops a second | 0.3.0 | 0.4.0 | now |
| --- | --- | --- | --- |
| `LPOP`, 50 clients | 14,925, 14,895, 10,344 | 500, 660, 471 | 6,190, 6,524, 3,912 |
| `BLPOP` | 17,341, 19,255, 10,752 | 724, 729, 472 | 6,033, 6,778, 3,329 |
| A script | 14,124, 17,006, 9,293 | 1,648, 1,225, 568 | 2,359, 3,423, 1,103 |
| `LPOP` through three gateways | 18,796, 15,265, 8,671 | 650, 624, 459 | 2,728, 3,139, 2,402 |
| `LPOP` at the node | 25,481, 25,473, 17,934 | 859, 627, 701 | 3,145, 4,998, 3,127 |
| One client | 607, 864, 892 | 308, 335, 295 | 371, 397, 94 |
| 2,000 keys | 10,265, 10,327, 7,001 | 8,727, 9,646, 4,938 | 8,135, 9,223, 6,644 |
| `RPUSH` to those | 17,725, 20,033, 9,630 | 16,064, 17,241, 9,167 | 13,259, 14,833, 6,479 |

**Deep pipelines are slower than in 0.4.0,** which made their pops final. In single runs, one pipeline of 10,000 passed 4,600 a second against 75,000, and 200 pipelines of 100 passed 2,700 against 21,000. No pop was refused.

A black-box checker ran 96 workers on 8 lists, and also checked the order of their jobs. Before the bound of 8, it lost 0 jobs in 34 faults, 3 in 35, and 0 in 24 on five copies. The 3 fell in kills of their own node or gateway. With the bound it lost 7 of 35,600 in 53 faults, all in kills of their own node or gateway. None came twice or out of order.

## Wrong guesses

- The commit was all that a pop waited for. Sharing it alone (A) gave half as much again.
- A smaller bound would lose fewer jobs. At first a bound of 4 lost 30: pops that the gateway had accepted before it died were released to it, four in each second. They are now asked about again.
- The exception for 16 unanswered pops could go whole. But any other write waits for the verdict of a pop before it, so a pipeline that mixes them would take a commit for each pop, and a client that timed out on it would lose every reply. It stays for all but repeats of one pop.

## Where to go on

- The order passes from loop to loop of the gateway, and each step wakes a thread. With one loop, design C made 9,000 to 9,900. Looking for hang-ups ahead of the writes would save that, but would widen the window in which a frozen gateway loses jobs.
- A script's rehearsal runs all those under it. Consecutive entries could share one.
- Other writes could stack on a pop as pops do, which would end the last exception for pipelines.
