# Primaries that change hands on crowded cores

**Problem.** On machines whose host withheld about 40% of their CPU, 29 of 202 nodes were barred as limping, and groups of primaries changed hands over 1,000 times in five minutes.

## Reproducing it

Two early trials gave 7 bars each, and only 42 and 24 groups. One stopped nodes without lowering the spare cores that they reported, and the other ran busy loops beside them.

This one shows the churn. Twelve machines of two nodes hold 1,024 partitions, under the finale and the game together, at 8,000 to 10,000 operations a second. Each machine's nodes are stopped for 10 to 70% of every 40 ms or so,
and that share is drawn again about every 20 s. A patched build reports the idle cores that four cores would then leave. A run lasts 140 s.

- **Bars.** The machine that is starved most stands out for a while, mostly for under 10 s. Each bar moves all of a node's primaries, and half a minute later they drift back in waves.
- **The board chases spare cores.** After each of its moves, *every* node was let off the usual wait of 30 s. So three plans in a row moved 100 to 230 primaries each.

## Does it help?

Four clusters ran side by side with the same draws, each on three cores of a very busy machine. Each cell has three seeds, and a dash was not run.

| | primaries handed over | groups | finale p99, ms | game p99, ms |
| --- | --- | --- | --- | --- |
| Before | 2,269, 1,710, 2,083 | 214, 180, 210 | 444, 713, 173 | 208, 342, 195 |
| The balancer paused | 2,032, 1,685, 1,637 | 164, 154, 160 | 293, 485, 256 | 201, 338, 232 |
| That, and no bars | –, 0, 0 | –, 0, 0 | –, 582, 206 | –, 301, 153 |
| The balancer damped | 1,551, –, – | 131, –, – | 799, –, – | 186, –, – |
| That, and no bars | 138, –, – | 22, –, – | 363, –, – | 215, –, – |
| **Both damped** | –, 582, 950 | –, 87, 112 | –, 301, 152 | –, 289, 274 |

The tails differ by no more than their noise, so the churn buys nothing that can be measured here, and no harm is proven either. The board's *first* move can help: with the third seed its p50 was 23 and 24 ms where it moved, and 31 and 34 where it stayed.
Each handover does pause a partition and make clients fetch routes, and a move of the board copies it. So the first reaction stays as quick as it was, and only repeats are damped.

| rule | why |
| --- | --- |
| Once three other machines, and a twentieth of all, have lacked CPU within two minutes, a bar for that takes 10 s | One sick machine is still barred in half a second. Dropping such bars altogether would keep one that stays sick |
| A hot partition's second move for room must be wanted for 32 s, and later ones for 4 minutes | The first move has shown that room does not last. Ten quiet minutes reset it |
| Only the machines of a hot partition's replicas are cleared at once | The others can wait 30 s, by when it may have moved again |

**Not built.** Judging other machines by their worst recent room: a bulk load would spoil that record just before the board's first move. Requiring the same destination in successive plans: noise picks among equals, so the board might never move.

On 202 nodes, most bars were for disks and packets, so the first rule [now covers those too](full-size.md#what-changed).
