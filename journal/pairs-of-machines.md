# Few pairs of machines share a partition

**Problem.** Each node had a dozen peers, so a machine of four nodes had up to 48. A third to a half of all pairs of 50 machines shared a partition, and most double failures stopped something.

## Options

| option | verdict |
| --- | --- |
| Cells of six to eight machines | Not built. Cells must split as they grow, and seven machines do not divide among three zones |
| A ring, with neighbours within three places | Not built. A new machine breaks the zones' pattern, and an old cluster would move nearly everything |
| Plan as before, then part the cheapest pairs until few enough are left | Chosen. It stores nothing, and starts from any layout |

4,096 partitions on 200 nodes of 50 machines, planned in turn. A share is what one node holds. Each cell is without zones, then with three.

| after | pairs before | pairs now | shares copied before | now |
| --- | --- | --- | --- | --- |
| Creation | 34%, 51% | 8.3%, 10.9% | | |
| A machine's repair | 41%, 54% | 13.3%, 13.4% | 4.0, 4.1 | 4.0, 4.2 |
| Its replacement | 42%, 54% | 11.4%, 11.4% | 5.7, 6.0 | 5.0, 9.2 |
| Nine more machines | 45%, 46% | 11.5%, 11.5% | 40, 41 | 59, 70 |
| Ten drained | 57%, 51% | 11.4%, 11.4% | 47, 47 | 58, 62 |
| A round on layouts with 64% and 39% | 68%, 42% | 11.4%, 11.5% | 2, 3 | 112, 71 |

Bytes end less even: nodes differed by up to 0.21 of a share after a doubling, against 0.11. Planning a doubling to 2,000 nodes took 4 s before the trades below, against 0.2. Five repairs in a row with no round between stay under 15%, and a sixth reaches it.
On 200 real processes with little data, `tallow rebalance` took an old layout from 33.7% to 11.4% in 19 s, and a machine's repair then made 13.4%.

**Tried.** One bound of 14% for everything left a repair no new pairs: one node took 11 to 18% of it, against 3% before. With room kept for repairs it takes 4 to 7%, and 8 to 13% of a second repair before the next round.
A charge for each new pair gained nothing. Parting pairs by bytes alone left nodes 0.26 apart after a conversion, and sparing those with common neighbours 0.07.

**Growth copied too much.** Doubling 500 nodes on 20 machines copied 1.15 shares for each new node, where the test allows 1.10. Filling the new machines made 208 pairs. Parting 88 at once left nodes 1.7 shares apart, and evening that out copied between old machines.

| change, each on top of the last | shares for each new node |
| --- | --- |
| Even out first with replicas that have yet to be copied, which move for nothing | 1.14 |
| Let two partitions trade places where that copies less | 1.105 |
| Pass whole partitions, and trade, before shifting old replicas | 1.096 |
| Part half of the surplus at a time | 1.08 |

## Repair

These times come from a model, not from a cluster: the real director and planner, with nodes that send two streams at a fixed rate and take a second to install one. A machine with 120 GB dies, in partitions of 488 MB.
The range is over five machines, in seconds from the first move. Copies of small values have been measured at 20 to 55 MB/s.

| layout and dispatch | 32 MB/s a stream | 55 | 100 |
| --- | --- | --- | --- |
| Both as before | 330–462 | 200–280 | 120–168 |
| Few pairs | 412–511 | 250–310 | 150–186 |
| Old layout; a node sends three and receives three | 157–219 | 92–128 | 52–72 |
| Few pairs, and that | 202–249 | 118–145 | 66–81 |
| And busy senders hand over | 156–174 | 91–102 | 51–58 |

**Guessed wrong:** that the number of neighbours would matter most. It costs a fifth. A node took part in one move at a time once partitions passed 256 MiB, and a primary whose partner had died sent all that it led.

So two minutes take about 47 MB/s a stream. The model leaves out the cores and disks that a machine's nodes share, and says nothing of clients' latency meanwhile.

Six real nodes on 12 cores repaired 387 MiB in 64 partitions, under `tallow bench finale --rate 20000`. Both limits in bytes were cut to a 25th, to match partitions of 12 MB. The two dispatches took turns:

| dispatch | seconds | worst second's p99 in ms: the three before | during |
| --- | --- | --- | --- |
| Old | 6.5, 6.4, 6.4 | 14, 9, 9 | 32, 8, 15 |
| New | 1.8, 1.9, 1.8 | 16, 9, 14 | 20, 14, 21 |

The machine's disk was busy with other work, and two seconds are too few to judge latency by.

## A timed repair

`scripts/hugeboard.sh --members 1000000 --players 800000 --partitions 8 --memory 4GiB --updates 20000 --seconds 6 repair` ran three times at b04c58a, on a quiet 32-core machine.
One of four nodes is killed under the finale's 30,000 operations a second. The other three, which all hold the board, rebuild its six partitions of about 425 MiB.

| run | seconds | MB/s a partition, at least | median of the seconds' p99 during it, ms | after it |
| --- | --- | --- | --- | --- |
| 1, while the host withheld some CPU | 9.3 | 46 | 11.1 | 3.6 |
| 2 | 7.6 | 59 | 6.0 | 3.5 |
| 3 | 8.0 | 56 | 4.8 | 3.0 |

By the model, that is about 90 to 120 s for a machine with 120 GB. It is still an estimate: these nodes shared one disk, had no network between them, and were small enough for the page cache.
