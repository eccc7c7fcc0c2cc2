# Pipelines that mix kinds of block on the same few keys serve less together than alone

**Open.** No answer is wrong.

**How it shows.** Each connection sends pipelines of up to 120 matches on two boards, trades, reading blocks and single commands, all on 24 players. There is no fault.
The machine was several times oversubscribed, and each row's three runs were made side by side, so only the ratios mean anything.

| answered, and refused, in a run of | one connection | six | six, at 1c1e5c19 |
| --- | --- | --- | --- |
| 10 s | 907, 0 | 612, 1,123 | 852, 1,059 |
| 15 s | 1,816, 0 | 818, 1,451 | 1,030, 762 |
| 15 s, with the whole machine stalling | 264, 29 | 261, 6,682 | 207, 3,886 |

Most of the refusals follow a block that waited too long, under rule 4.

**Cause.** Open shares and the locks of trades exclude each other, and a match keeps its open shares in two waits that follow no order. Only its patience of 20 to 200 ms ends a cycle through either.
One is for its turn, behind a trade of its own connection. The other is in place, at a key that a trade holds or wants. On 24 players, a run of 986 matches had 256 such timeouts of the first kind and 363 of the second. Without trades, 1,049 matches had 3.
[The deadlock at an unlocked pivot](deadlock-at-an-unlocked-pivot.md) was of the same kind, but its fix does not reach these waits.

**Two cures were tried, and not kept.** The first opens a match's shares only while no trade, reading block or queued command is before it. The second also starts again at once, and does not wait in place.
Six connections were 100 deep, with trades, reads and scores on one board, for 4 s on each of three clusters of 12 nodes on a quiet machine.

| | matches a second, 24 players | timeouts of patience | matches a second, 100,000 players |
| --- | --- | --- | --- |
| As it is | 233, 178, 225 | 831, 777, 877 | 2,290, 1,645, 1,893 |
| The first | | | 1,438, 1,387, 1,348 |
| Both | 339, 421, 445 | 163, 146, 109 | 1,381, 1,383, 1,413 |

They about double the crowded case, and cost the usual one a quarter. A gateway could use them only for keys on which it has lately given way, which is not built.

The code of those two cures is in 901df481.
