# Runs of moves and repairs

These are runs of release 0.1.0 and of the work in commit 1f9671a.

## Measurements

Score updates at finale peak, from 3,000 game servers, on a board of 18M members (1.0 GB in memory). Five nodes had 8 cores of a quiet 32-core virtual machine, and one disk. Each reply was checked, but not the final board.

| while | p99 in two runs, ms |
| --- | --- |
| Nothing else happens | 2.2 (one run) |
| The board moves, which takes 21 to 24 s | 7.6, 5.7 |
| A node that held one of its backups dies and is rebuilt | 5.2, 6.9 |

The rest are from release 0.1. Five nodes shared six cores of a 32-core virtual machine, over loopback and one disk that other work used too. Each row is one run, with no client error and every acknowledged write verified.

| what | result |
| --- | --- |
| Rebuild a dead node that held 1.4 GiB, with `--repair-after 5s`, game workload at 5,000 a second | Whole again 14 s after the kill, so 160 MB/s once the grace had passed. **Over the 30 s that include the kill, p99 was 13 ms**, and 9 to 28 ms in the seconds of copying |
| Grow from 5 to 10 nodes and back, 4,096 partitions, 770 MiB in all, game workload at 10,000 a second | 21 s and 15 s. Nodes held 76 to 78 MiB, then 152 to 157 MiB. **Over 90 s, p99 was 169 ms** and the slowest request took 1.3 s |

Copying needs spare cores, about 40 s of CPU a GB in all. These two had almost none, as other programs also ran on their cores.
A node sends two snapshots at a time, and as many urgent ones. Receivers take turns, and those whose last snapshot failed wait only for each other.

To repeat a move:

```sh
tallow dev --nodes 5 --memory 6GiB &
tallow bench load --members 18000000 --players 1000
tallow bench scores --duration 60s --no-verify                           # makes request IDs
tallow bench finale --rate 30000 --servers 1000 --duration 80s --no-verify &
tallow bench game --rate 1000 --servers 10 --duration 80s --no-verify &  # the other keys
sleep 15; tallow locate bench:board                                      # pick a node that it doesn't list
time tallow move --key bench:board --to NODE
tallow bench verify                                                      # once both runs have ended
```

For repair, load `--members 1000000 --players 100000 --matches 25 --match-bytes 1000`, run `tallow bench game --rate 5000 --active-players 20000`, and kill a node.
Divide its `HOLDS` in `tallow status` by the time from the first move until it has no replicas.

`go test ./internal/testing/movetest` runs small versions on real processes: a death of the source, the target or the controllers' leader in each of five phases,
a replica behind the log, growth and removal, and a rolling restart under go-redis. `-run Whole -largest 2000000` compares collections of that size after a move.

## Later: a repair, and how to repeat these runs

Copying takes about 40 s of CPU a GB in all.

On one 32-core machine under the finale, three nodes rebuilt a fourth's 2.5 GiB in 7.6 to 9.3 s, with the scores' p99 at 1.6 to 3 times the usual. The `repair` step of `scripts/hugeboard.sh` measures that.

To time a move:

```sh
tallow dev --nodes 5 --memory 6GiB &
tallow bench load --members 18000000 --players 1000
tallow bench scores --duration 60s --no-verify                           # makes request IDs
tallow bench finale --rate 30000 --servers 1000 --duration 80s --no-verify &
tallow bench game --rate 1000 --servers 10 --duration 80s --no-verify &  # the other keys
sleep 15; tallow locate bench:board                                      # pick a node that it doesn't list
time tallow move --key bench:board --to NODE
tallow bench verify                                                      # once both runs have ended
```

For repair, load `--members 1000000 --players 100000 --matches 25 --match-bytes 1000`, run `tallow bench game --rate 5000 --active-players 20000`, and kill a node.
Divide its `HOLDS` in `tallow status` by the time from the first move until it has no replicas.
