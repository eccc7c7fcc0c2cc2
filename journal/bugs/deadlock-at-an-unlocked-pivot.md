# Blocks whose pivot can't vote deadlocked again and again

**How it showed.** `TestAcrossSlots/contended_pivot` failed once in CI with `CLUSTERDOWN`, and no fault. Twelve connections send blocks on two keys in both orders, and a third of those have `SORT ... BY` in the pivot.
It looked like a slow machine, but the same rounds failed with commits of 1.2 ms. A trace of every step showed the keys idle for 200 ms at a time, and 60 of 367 decisions given up.

**Cause.** Contended slots are taken in rising order, and the pivot is locked in its turn. But a share that sorts by a pattern can't be locked, so such a block took the higher slot and then waited at the pivot.
A block that went in order held the pivot, and waited for the higher slot. Only the decision's patience ended that cycle, and two things made it worse:

- The freed key went to the oldest waiter. That was often another sorting block, which closed the same cycle with the same holder.
- Patience grows with the attempt's age, queueing included. So the first wait was 40 ms, and the later ones 200.

Release 0.4.0 has it too. Its plain writes had 4 s, not 1.5.

**Fix.** Such a block now reserves the pivot in its turn, with a lock that has the keys and no commands, and hands that over to its Decide (`client/coordinator/reservation.go`). Nodes need no change.

| 100 rounds of twelve blocks, through `tallow dev` on 8 shared cores | a commit, in ms | a round's p50, p90 and longest | blocks that failed |
| --- | --- | --- | --- |
| 0.4.0 | 1.2 | 380, 824, 1,664 | 0 |
| 1c1e5c19 | 1.6 | 225, 749, 1,508 | 5 |
| 0af30b6d | 1.2 | 197, 604, 1,523 | 1 |
| The fix, in 300 rounds | 3.2 | 87, 126, 276 | 0 |
| 0af30b6d, at a load average over 100 on 32 cores | 1.5 | 347, 1,006, 1,570 | 4 |
| The fix, beside it | 2.8 | 107, 159, 279 | 0 |

| other options, none built | verdict |
| --- | --- |
| A shorter patience | Each pair of blocks would still wait for a timer, and slow disks would give up good decisions |
| Run the Decide under the lock, as 0.4.0 does beside a hot board | It then runs at an earlier time, and each absent key that it comes to takes a round |
| Have the Decide's entry drop the lock | Nothing could overtake it, but the coordinator would have to know the feature level |
| Reserve every contended pivot | A script there would take two commits, not six. But a Finish can pass a Decide that is large or held for overload, and a locked pivot has no such gap |

**Tests.** `TestCrossingBlocksWaitForFewCommits` in `testing/blocksim` counts commits. Among twelve clients no block may wait for over 120, and waits were up to 490. `TestCrossings` checks the replies of such blocks under faults and expiry.

**Still left to the timer.** One decision, until a client has learned that two keys cross, which it remembers for 10 s. A Decide of 64 KiB or more, which its Finish passes on another link.
And a pivot that can't be reserved, because it has a hot board or over 4,096 keys, or because its block has met an expiry.
