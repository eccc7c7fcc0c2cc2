# Lanternfall at full size

## The questions

One machine of 32 cores runs 200 nodes only idle, so these need separate machines.

1. Do 200 nodes carry the game's 600,000 operations a second with a score p99 within twice an echo's, through the loss of a machine, and of two with five copies?
2. Are all answers right at that load when a primary dies with a backup 50,000 updates behind, and while a board of over 1 GB moves?
3. How near does the cluster come to a world event's 2 million commands a second, and what stops it?

The smallest layout that answers them is the customer's own: 50 machines of four nodes, two more for the board, and enough generators that none needs over half of [a machine's 90,000 packets a second](scale.md#met-and-not-fixed).

A first cluster left three of them open, so a second repeats it on later code. Its loss of two machines missed the board's primary, its move was not verified, and the board's reads never went to the backups.

## Method

Both clusters had 50 machines of 6 cores with four nodes each, two of 8 cores with one, five controllers on their own machines, and 40 generators of 4 cores.
All were virtual, about 2 ms apart, behind tunnels that take a core's thread. The first ran 2091cd1, and the second f1a509b. Only `--memory` was set.
There were 3,000 game servers, 600,000 connections and 4M players. The board had 5M members, or 40M where stated. Every row is one run.

**The hosts withheld CPU.** Of the time that a machine wanted, the median one lost 6 to 22%, and the worst 34 to 76%. The echo kept up, so we went on, but its score p99 moved between 36 and 91 ms in six runs.
In a typical second it was 17 to 26. So a ratio below is uncertain by a factor of two.

## The game at 600,000 a second

Times are of score updates, in ms. The echo is the nearest in time. No run had an error or a wrong reply.

| cluster | run | p50 | p99 | echo's p99 | longest gap | longest wait |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | The first 40 s, while the balancer clears the board's machine | 24 | 81 | 48 | 20 | 176 |
| 1 | Settled, 20 s | 15 | 44 | 36 | 16 | 167 |
| 2 | Settled, 60 s | 11 | 62 | 36 | 14 | 510 |
| 1 | The primary's machine is cut off and loses power; 85 s, with the repair | 28 | 96 | 36 | 218 | 569 |
| 2 | Its nodes freeze and are killed; 40M, 30 s | 8.7 | 75 | 40 | 146 | 1,008 |
| 1 | A backup pauses for 56,000 updates, and then the primary is killed; 25 s | 19 | 700 | 36 | 414 | 1,221 |
| 2 | Five copies, settled, 60 s | 26 | 75 | 40 | 80 | 1,491 |
| 1 | Five copies: two machines are cut off, with two of the board's backups; 50 s | 22 | 81 | 81 | 36 | 194 |
| 2 | Five copies: two machines' nodes freeze and are killed, with its primary; 30 s | 25 | 174 | 40 | 203 | 1,442 |
| 1 | 40M members move, in 48 s | 11 | 57 | | 22 | 389 |
| 2 | The same, in 56 s | 10 | 50 | 40 | 21 | 161 |

The final comparisons covered 32, 16 and 8 million writes on the first cluster, and 16, 22 and 16 million on the second, and found nothing wrong.
One generator's files from the second cluster's 40M runs were too large to fetch. Those figures have 39 shards of 40, though all 40 passed.
The first move's board was not compared, since matches had changed it outside the ledger. For that reason its check of the replies' order failed too.

Nodes took 93 µs of CPU an operation, and 110 with five copies. An echo took 42 to 47.
After the first loss the board failed over to a machine that was losing a third of its CPU, and its p50 stayed near 28 ms for a minute.

So the load is carried, and the goal of twice the echo's p99 is met when settled, in one of two losses of a machine, and not when two die with the primary.

## Towards two million commands

The tag `world-scaffolding` runs matches on 400,000 players of their own, beside the board's reads and the game without its score updates. Each generator audited its own players' scores and gold, and none was wrong.

| offered | commands a second | result |
| --- | --- | --- |
| A tenth of the event: 1,000 matches, 30,000 reads of the board | 200,000 | Carried. p99 53 ms, and 63 for the median generator's matches |
| A fifth | 400,000 | The board falls behind: by 10 s after 8, and on the second cluster by 36 s after 14 |
| Three tenths | 600,000 | The same |
| Matches alone, 3,000 and 6,000 | 300,000 | Carried, with a p99 of 64 and 101 ms in the median generator |
| Matches alone, 10,000 | 500,000 | 6,300 a second are served. The board's primary shared its machine. We did not find the limit |
| The game alone | 900,000 | Carried for 8 s, with a p99 of 457 ms, and with retransmissions on most machines |

**The packets of the board's machine stop it.** A lone read takes three. At a fifth of the event that machine's tunnel had a full core, while the median machine used 2.5 of its 6 cores.
Past that point less is served than before it, as requests are sent again. The rest of the game goes on.
The game's own share, 1.2 million a second, is also past these machines' network.

## What changed

**The board's reads stayed at the primary.** A client went to a backup only for a partition with most of its reads, and here the board has a quarter. An eighth is now enough.
The primary's machine and a backup's counted 319,000 and 63,000 TCP segments a second before, tunnels included, and 225,000 and 143,000 after. **It did not carry a fifth of the event either, and its backlog grew faster.**
The clusters differed, and each run began with cold clients at the full rate, which may fill the primary before they have tried a backup. A slow ramp is the next thing to try.

**Nodes were barred for limps that passed at once.** The first cluster had 286 bars in 16 minutes, and 273 were for disks or packets, which [the damping](crowded-balancing.md) did not cover.
The median limp lasted 1.5 s, and 96% under 10 s. The damping now covers every reason. The second cluster had 111 bars in 17 minutes, of which it idled for about five.
Groups of primaries were still handed over 1,278 times, against 2,112. No gain in p99 can be told from the noise.

## Wrong guesses

- We chose the machines to lose half a minute ahead. By then the board's primary had been barred, and led nothing. Each machine now asks who leads two seconds before.
- A small trial of the scripts reported half matches and doubled updates. Its generators had not waited for each other, so the game wrote to the matches' players.
