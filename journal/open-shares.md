# Open shares

The blocks of one board share their locks, and run in the order of its log. `proto/twophase/doc.go` has the rules, G1 to G9.

Since level 7, [only listed commands](lone-shares.md) share a key.

## The problem

A share voted with its replies, so it needed its keys to itself, and a lock passed on in two commits. The benchmark drew players evenly and never saw that. With one player in a fifth of the matches, they queued without end. A second hot board could not be locked at all, so a match on the boards of the day, the week and the season got `ERR`.

## Options

All but the last were judged by reasoning, or by a model with free CPU.

| option | verdict |
| --- | --- |
| Wait for locks instead of starting again | One player still passes only about 250 matches a second |
| Stack the votes, as provisional pops do | It keeps two commits. But two slots may stack two matches in opposite orders, which with two boards is the rule, and each vote would rehearse all those under it |
| Commit in parallel with the votes | The board would hold undecided scores, so every rank read would wait |
| One sequencer for the cluster | Single commands would have to join its epochs |
| Let only commuting writes share | `LPUSH` does not commute, nor do the replies of `INCRBY` |
| **Let the pivot's log be the sequencer** | Chosen. That entry is paid for already |

## Choices within it

| choice | why |
| --- | --- |
| Only blocks whose pivot uses scores are open | It costs a third commit, which a trade would pay for nothing |
| All of a block's other shares are open, or none | A vote reads the clock before the decision, and an open share at it |
| The predecessor is found in the commit records, and not stored | Only the replica that answers pays for the search, and a forgotten record needs no repair |
| A share's replies are stored in the record that remembers its attempt | One record for each share, as before. It is dated by the attempt, so under a request ID dated ahead, a retry in that much of its last minute gets `IDEXPIRED` |
| The pivot stores a receipt that reads as `UNKNOWN` | That is true for a coordinator of 0.4.0, and needs no new kind of record |
| A Prepare is still tried against the limits | A list of commands that can't meet a limit would have been short: even `LTRIM` can. But the trial misses what earlier shares will do, so commands that build from stored data [vote](bugs/unbounded-open-share.md) |
| The log says which shares a call has waited for | So the engine enforces G4, and the gate still only saves work |
| A call passes only shares that have all its keys | Then its keys act as one. Otherwise later calls would have to queue behind it on keys that no block holds |
| A partition's time moves on to a block's | Waiting for the slower clock would have cost the skew at every step |
| A level 5 node takes an open Prepare for an ordinary one | So the coordinator need not know the level |

## What the simulator found

`TestMatches` in `testing/blocksim` puts a call that runs ahead *before* the blocks that it passes, and runs the serial history again. It found no wrong answer in the protocol, and two stalls.

- **The first hot board in a block's order was the pivot.** Clients learn of boards at different moments, so they chose different pivots, each held the other's, and only timeouts ended that. Now it is the largest, by a rounded size.
- **A lost Finish held up every later match for 3 s.** Sweeps spare the locks of a coordinator that keeps making new ones, and open shares let it. A share that others wait for has committed, so it is now swept within 0.2 s.

## Pipelines

A block across slots paused its connection. Chaining each Decide to the last by name would have ordered only blocks, and a shared connection also carries scores for the same board. So the Decide goes in the connection's own stream, as any write does, and one that fails stops the log as a refused script does. The pipeline's queues then give order, refusals and timeouts with no new rule.

An open share that meets a lock now waits where it is. Starting again would drop shares that later matches of the same connection hold too, and wait behind those.

Trades and reading blocks still paused their connection, and so did any command that shared a partition with a match under way. Now the later of two that share one waits in its own queue for the earlier's end, and the input goes on. Only a match that would hold a key for which an earlier command waits is not begun. A reading block of the board opens its shares and goes in the stream, as a match does. It can't then be tried again, so it may end in `UNKNOWN`.
`TestSpreadBlocksKeepOrder` in `front/pipeline` and `TestBlocksInPipelines` in `blocksim` simulate this, and each catches four broken rules. The second showed that a block without a request ID could have joined a convoy before its turn.

| one connection, 100 deep, 256 partitions; 10 trades, 10 reading blocks, 50 reads and 50 scores to 100 matches | matches a second |
| --- | --- |
| Before | 291, 309, 324 |
| After | 880, 761, 768 |

## Scripts and intersections

A hot board can't vote, so the Decide does the rest of the work. Checking a guessed reply there would fail whenever a rank moved, and carrying a script's keys would change their names. So the script runs again at the pivot, with the votes as its first replies.
`ZINTER friends board` worked only while the board was hot, since it otherwise carried the board to the first key. A command that stores nothing now goes to a sorted set that is too large to carry.

## Results

A quiet 32-core machine ran `scripts/matches.sh`: 12 nodes and 4 gateways on 22 cores, a board of a million, 100,000 players, one of them in a tenth of the matches, and 400 connections. Each hundred matches had ten trades and ten reading blocks. Runs lasted 2 to 4 s, and every account was right after each. Before is b220e31d, in three runs. After is 0978e20c, with each run's figure.

| load | before | after |
| --- | --- | --- |
| 2,000 a second offered, with 1,000 single reads | 530 to 769 served, p99 3.9 to 6.7 s | All served, p50 13 ms, p99 26 ms. The reads' p99 is 13 ms |
| 3,500 offered | | All served, p99 221 ms |
| As fast as answered | 359 to 412 | 2,034 and 3,356 |
| The same with even players | 4,058 to 4,564 | 4,208. As separate blocks, 5,953 |
| One connection, 60 deep, with scores and reads but no trades or reading blocks | 53 to 60 | 1,018. Offered 1,500 without a bound on depth, 527 and 545 |
| One connection with trades and reading blocks | | 192 |
| 5,000 offered | | **1,752 and 1,854** |
| Three boards, 2,000 offered, with 6,000 scores on the first and on the last | | **665 and 687** |

## Backlogs

The last two rows were collapses. Counting the coordinator's retries showed two causes, which were mended together.

- **A client's limit grew while its matches waited.** It heeded only single steps, and a block that had waited 100 ms raised it. With thousands under way, every trade waited for hundreds, and about 40% of the matches gave up their shares and began again. Now a slow block with open shares lowers it. With a threshold of 20 ms, retries fell to under 1%, but on a busy machine the rate halved, so it is 50 ms.
- **A review let go one Finish of a chain**, and searched all locks for each that stayed. It now lets the whole chain go.

| the same machine, in turn | before | after |
| --- | --- | --- |
| 5,000 offered | 1,254, 1,258, 1,981 | 3,507, 2,400, 2,602 |
| As fast as answered, once | 2,345 | 4,069 |
| Three boards, 1,500 offered, with 4,500 scores on the first and on the last | 904, 656, 817 | All served, p99 31 to 45 ms |
| p99 of those scores, on the pivot and on the other board | Seconds | 11 to 20 ms, and 29 to 39 ms |

### After a stall

All nodes were stopped for 10 s under 1,800 matches a second. Matches then ran at a quarter of their highest rate for as long as the load lasted. Counters in the gateway, by the second, showed a circle:

1. A match that had queued for a second was refused, and with it all that its connection had sent. The client sent those again, behind refusals that had not left yet, so they were refused too. Each refusal in its own right drew 50 to 100 such.
2. To parse and refuse a block of 52 commands cost the gateway about an eighth as much as to serve it. That filled the gateway's loops: 85% of a core for 100 matches a second.
3. The loops read the answers to steps late, so those seemed slow, and the limit on blocks fell to one. Then every match queued for a second.

| change | effect |
| --- | --- |
| A connection is not read while one of its blocks waits to start. A block is shed only once it has lain unread for 2 s | Alone, 5,000 offered rose from 1,277, 1,903 and 2,119 served to 2,837, 3,031 and 3,101. The stall still did not clear, since each shed block began such a chain |
| The input behind a shed block is drained at once: refused in one pass, with no call for each command, and all replies leave together | On a busy machine, refusals that were parsed in full fell from 2,000 to 8,000 a second to 300 to 1,500, and the backlog cleared |
| An open block keeps its permit beyond 100 ms while such blocks are served slowly. Otherwise 32 loops began 5,000 a second, whatever was served | Not measured alone |
| A gateway's loop keeps room for four matches. It was 16 after slow blocks, or 512 in all, and one after a slow step | Not measured alone |

In three runs on a quiet machine with the first three changes, and two loops in each gateway or a floor of four, the backlog was served at 4,800 to 5,200 a second in its best second, beside 3,600 to 4,200 unpaced. One of them had no shedding, and was no quicker. A gateway with one loop reached only 4,000.

## What stands in the way

- **CPU.** 4,200 matches take 17 cores, and nothing was cut. The profile is flat: applying takes 27%, system calls 13%, fetching ahead 8%, and the trial of open shares 3%. One Prepare for each node would save no entry, since each partition has its own log, and steps to one node share their packets already. With one loop in each gateway in place of eight, 4,513 were served where 4,165 had been, and the p99 at 3,500 was 165 ms and not 487, in one run each, whose floors differed too.
- **A trade drains a busy key.** It waits for all the shares that it finds, and the matches behind it wait with their other keys held. A trade whose guard is in its pivot could be open, but it has another pivot.
- **One connection keeps its order in each partition.** A read or trade waits for the end of a match that shares one, and a later match for that in turn. With 256 partitions such a chain forms about every 15 matches. To go on at the match's decision would shorten it, but a command could then run behind a block that ends in `UNKNOWN`.
- **A script or intersection on a board that is not the pivot of its matches** drains that board, as a trade does a key. With 14 clients that sent such work without a pause, on a machine that was short of CPU, matches waited for 0.8 to 4 s and a few timed out.
- **Replies keep their order**, so a command behind a match waits for its three commits, however the two overlap.
- **The request ID still lives at the pivot**, so a block whose largest hot board is not first pays for a referral, and [N39](bugs/N39.md) is open. To end both, the first key's share would claim the ID at its Prepare and store the receipt at its Finish, and the commit record would carry the pivot's replies for the sweeps.
- **One voting share closes them all**, so a match with a guard or script on a player can't use two hot boards. Mixing them needs the votes' clock in the commit record, and holes in the receipt.
- **A script that goes on to another slot after the board** is refused. The Decide could name the call that it lacks, as a vote names a key.
- **The order of locks by slot** (`contention.go`, `crossings.go`) stays, since level 5 needs it. Having the older waiter give up the younger holder would replace it and the timers of open shares.

## With the backlog's fix, on a quiet machine

Three alternating runs of `scripts/matches.sh`, in matches a second. No account was wrong.

| load | 1c1e5c19 | 70285af2 |
| --- | --- | --- |
| 5,000 offered | 1,387, 1,348, 1,226 | 2,657, 3,015, 3,021 |
| As fast as answered | 3,947, 3,843, 3,505 | **3,087, 3,334, 3,650** |
| Its p99, in ms | 346, 270, 348 | 236, 244, 222 |
| Six connections, 100 deep, with trades, reads and scores | 1,187, 1,294, 1,168 | 2,138, 1,963, 2,266 |

So the highest rate seemed to fall by about a tenth, which the next section does not bear out. After a stall of 10 s at 2,000 a second, waits over 200 ms ended 14 s later in one run, and 20 s in another. The aim is 15.
The last row has 100,000 players, so it does not clear a tester's doubt about such pipelines on 24.

## The lost tenth, and where the CPU goes

That comparison had a new cluster for each figure. So we started fresh gateways of both commits on each of six clusters, in rotating order, for 4 s each. The machine and the load were as above, as fast as answered, and no account was wrong.
New is d2878182. Each cell has matches a second and the p99 in ms, and each column is one cluster.

| nodes | gateways | first | second | third |
| --- | --- | --- | --- | --- |
| 1c1e5c19 | 1c1e5c19 | 3,126, 375 | 3,776, 459 | 3,239, 393 |
| 1c1e5c19 | New | 3,130, 248 | 3,724, 199 | 3,348, 232 |
| New | 1c1e5c19 | 3,069, 467 | 3,766, 289 | 2,991, 391 |
| New | New | 3,379, 218 | 3,824, 266 | 3,013, 214 |
| New | New, with a floor of 16 matches for each loop | 3,563, 430 | 4,233, 248 | 3,232, 383 |

The new gateways are no slower on any nodes, and the same code varies by a quarter from one cluster to the next. So we found no fall, though three runs can't exclude a small one in the nodes.
The higher floor serves 5 to 11% more. It was not kept: the p99 nearly doubled in two runs, and the low floor is part of the cure for backlogs.

**The aim of 5,000 a second at a p99 of 20 ms is still missed, and no CPU was cut.** One profile of 2 s, of all nodes and gateways at 3,492 a second, gave these shares, of which some overlap:

| part | share |
| --- | --- |
| System calls, much of that yielding and switching threads | 44% |
| Of those, sending on sockets | 6% |
| The turns of the nodes' cores | 21% |
| Of those, admitting, applying and fetching ahead | 5%, 5% and 3% |
| Gateways parsing and dispatching their clients' commands | 5% |
| Pebble's flushes | 5% |
| The coordinator | 1.4% |
| Judging and reviewing locks | 0.3% |

None of Tallow's own functions has over 2% by itself, so no small cut would show.
The nodes took 12 to 15 cores whether they served 1,400 matches a second or 4,200. So cores divided by matches is not what a match costs, and the "17 cores" above include waiting.
That points to queues, and not to CPU, as the limit. About one match in 25 gives up its shares on a timer, as in [crowded pipelines](bugs/crowded-mixed-pipelines.md). To start again at once, without waiting in place, ended nearly all of that, but served 3,180, 4,239 and 3,184, which is no clear gain.
