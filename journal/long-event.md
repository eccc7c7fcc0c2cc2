# Fifteen minutes of the world event

**The question.** Do request IDs, compactions and memory keep up at 100,000 updates a second, once IDs begin to expire?

**They did,** in one run at 69f0cfd, on 13 and 11 cores. Updates had a median of 6.2 ms and a p99 of 3.3 s, though most minutes' median second had 48 to 80 ms. Minutes 11 to 15 were about as fast as the first.
The three folders grew by about 600 MiB a minute to 11,235, and then fell to 10,563. Each node's memory grew by 200 to 260 MiB.

**One backlog is not explained.** From second 473 to 481 the cluster served as few as 76,000 operations a second, and waits reached 5.3 s. No node logged anything, and there was no failover.
In the first seconds updates waited 2 s while the generator was only 0.1 s late, so it began in the nodes. Builds and tests may have run on the same disk and some of the same cores just then, but nothing was recording that.
Clearing it took until second 510, at the generator's limit. A second run had a backlog too, which was [the generator's](world-event.md#the-backlog-of-the-long-runs).

A first attempt was stopped after a minute, since tests shared the generator's cores and it sent only 240,000 a second.

## With the checker's mutex gone

A second run, on 14 and 14 cores, ended 52 s behind, [in the generator](world-event.md). A third, at 0d42b62 on 13 and 13, had no backlog, and its figures are in [Performance](../docs/performance.md#the-world-event).
That is one run, and it does not explain the first backlog.

## Short runs before the tree left the core

Single runs of 8 s on 40 million members, with 18 cores for three nodes and 14 for the generator, in ms:

| operations a second | update p50 | update p99 | rank p99 | p99 of the generator's lateness |
| --- | --- | --- | --- | --- |
| 150,000 | 1.3 | 7.2 | 5.0 | 1.5 |
| 250,000 | 1.3 | 16 | 15 | 12 |
| 400,000, with `--patient` | 1.3 | 43 | 38 | 34 |
| The same, with `--even` | 1.3 | 93 | 96 | 95 |

Update p99s on 5 million members, with 22 and 10 cores, in three alternating runs of 6 s:

| operations a second | that build | 0.2.0 |
| --- | --- | --- |
| 100,000 | 3.5 to 8.3 | 15 to 33 |
| 150,000 | 5.4 to 14 | 65 to 238, with refusals in two runs |
| 200,000 | 15 to 24 | 74 with refusals, in the one run that got so far |
