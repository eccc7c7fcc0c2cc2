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

**Likely cause, not traced.** Open shares of two pivots and the locks of trades exclude each other. A match holds its open shares while it waits for its turn behind a trade of its own connection, which may wait for another connection's match that does the same. Only the patience of 20 to 200 ms ends such a cycle.

**A cure to try.** Open a match's shares early only while nothing but matches of its board is before it.
