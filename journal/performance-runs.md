# Runs beside Valkey

These are runs of the work in commit 1f9671a, which still committed a hot partition on any two disks, by [the manual's method](../docs/performance.md#method).

## Figures

Machines of this kind differ by 20% or more, so compare along a row. Valkey is 9.1.0, and durable Valkey was not run. Every run ended with a check of the ledger, and none found a wrong answer or an error.

### At fixed rates

Tallow (0431e4e) and Valkey took turns on one machine, three times each. A run loads afresh, times 45 s at finale peak (30,000 operations a second), and then 20 s of the game at 80,000.
Each cell has the median run and, in brackets, the worst, in ms. [The journal](highest-rates.md#runs-at-fixed-rates) has every run.

| | Tallow | default Valkey |
| --- | --- | --- |
| Score update at peak, p50 | 0.89 (0.90) | 0.68 (0.75) |
| The same, p99 | 2.14 (3.36) | 1,024 (1,049) |
| The same, p99.9 | 7.07 (11.58) | 1,237 (1,376) |
| The same, p99 in the median second | 1.9 (2.1) | 2.3 (3.0) |
| Rank read at peak, p50 | 0.62 (0.63) | 0.49 (0.55) |
| The same, p99 | 1.90 (2.91) | 1,024 (1,040) |
| Game, all operations, p50 | 1.74 (1.75) | 0.44 (0.46) |
| The same, p99 | 6.11 (6.14) | 13.89 (32.64) |
| A 4 KiB sync before the run, p50 | 0.23 (0.23) | 0.23 (0.24) |
| The same, p99 | 0.41 (0.41) | 0.42 (0.45) |

The targets for a score update are 2 ms at p99 and 5 ms at p99.9. **Tallow missed the first in all three runs, and the second in two.**

Valkey's tail at peak is one episode: in each run it fell behind for about 4 s, by over a second at worst, between 32 and 41 s in. We did not find the cause, so the median second is the fairer comparison.
In its worst game run the host was short of CPU and the generator was late. Its best had a p99 of 4.29 ms, below any of Tallow's.

### Eleven minutes at peak

The same build ran once at finale peak for 11 minutes, on a second machine, with no Valkey beside it. **It missed both targets by over three times.**

| | measured | target |
| --- | --- | --- |
| Score update, p50 / p99 / p99.9 / longest, ms | 1.08 / **6.27** / **17.66** / 71 | p99 2, p99.9 5 |
| Its p99 in the median and the worst second, ms | 2.5 and 60 | |
| Rank read, p50 / p99 / p99.9, ms | 0.80 / 5.18 / 13.89 | |
| Longest gap in acknowledged updates, ms | 35 | |
| Errors; changes of primary | 0; 0 | |
| Wrong, of 13,315,806 acknowledged writes | 0 | |
| A 4 KiB sync before the run, p50 / p99, ms | 0.30 / 0.59 | |

This machine's host was busier: its cores waited for the host's about 15 times as much, and the generator's own lateness had a p99 of 0.92 ms against 0.32. One run cannot tell how much of the tail is the host's and how much is Tallow's.

### Highest rates

These are operations a second that held a p99 of 10 ms for 30 s, from `scripts/versus.sh`. There was one run of each system, on another machine and with an earlier build (c5e6c51).

| | Tallow | default Valkey | Tallow ÷ Valkey | target |
| --- | --- | --- | --- | --- |
| Finale | 69,000 | 29,014 | **2.4** | 2.5 |
| Game | 90,250 | 91,200 | **0.99** | 1.5 |
| A 4 KiB sync before the run, p50 / p99, ms | 0.28 / 0.46 | 0.20 / 0.34 | | |

Valkey's finale rate was lowered by stalls of 0.6 to 0.9 s in four trials. It passed 37,500 for 4 s, which would make the ratio 1.8.
[latency.svg](latency.svg) plots the best short trial at each rate, and the holds that passed.

## Cores on and off

In these cases all of that was switched on and off every 2 s within one run. The data was in memory and the machine was shared, so a p99 that differs by less than twice is a tie.

| case | on, p50 / p99 in ms | off |
| --- | --- | --- |
| Each node under a quota of 3 cores; game at 25,000 | 1.2 / 11 | 1.3 / 19 |
| Beside 3 busy programs on 8 cores; game at 28,000 | 3.3 / 25 | 3.5 / 61 |
| The same; finale at 30,000 | 1.3 / 11 | 2.4 / 32 |
| Five nodes on 4 cores; game at 16,000 | 1.3 / 16 | 1.4 / 36 |
| Two clusters of five on 8 cores; game at 22,000 each | 3.8 / 29 and 3.8 / 38 | 3.3 / 28 and 3.3 / 26 |

The busy programs kept over 99% of a core each.

## Idle

In release 0.1.0, five empty nodes, each with about 2,458 replicas and four peers, used 1.5 to 1.8% of a core each, over 20 s. Most of that is waking for ticks and heartbeats; `--heartbeat` trades it against failover time.

## Other commands

With pipelines spread over many keys, the median of 96 rows is 0.6 of Valkey's rate, with the data on tmpfs. The reads among the leaderboard commands are faster than Valkey's scripts.
On a board of 5 million, a rank takes 0.20 to 0.22 ms and a page 0.22 to 0.24 ms at the median, at every position and just after a failover too. The machine was shared, so these are rough.

## Tables that the manual sums up

Most are from builds of 0.3.0, on the machine of [its method](../docs/performance.md#method).

### Stalls

The longest gap in acknowledged score updates after a fault, in ms. Some requests wait longer than the gap, while the backlog clears.

| fault | gap | load and trials |
| --- | --- | --- |
| The primary is killed | 33 and 38, with [waits of 82 and 72](failover-tail.md) | 100,000 updates a second from the Go client, on 22 cores; 2 |
| The primary freezes | 126 to 141 | The finale from 300 game servers, all on 12 cores; 3 |
| A backup freezes | 6 to 22 | The same |
| With five copies, the primary and a backup freeze | 121 to 151 | The same |
| So do two controllers, their leader too | 320 to 451 | The same; 9 |
| The primary is cut off | 289 at the median, and 452 at worst | The finale, all on 8 cores, on a build before 0.2.0; 10 |

A fault soon after another has taken 1.2 s, and a silent one on crowded cores 2 to 4 s. To time each kind of fault with three copies:

```sh
TALLOW_TEST_STALL_TRIALS=10 go test ./internal/testing/faults -run Stalls -v -timeout 0
```

### A huge board

Three runs of `scripts/hugeboard.sh --partitions 4096`, with 40 million members and four nodes on 22 cores, beside 100,000 updates and 50,000 reads a second:

| | takes | longest wait of an update |
| --- | --- | --- |
| Resident memory | 66 to 81 bytes a member | |
| `COPY` | 8 to 10 s | 210 ms |
| A restart of all nodes | 4.8 to 5.7 s | All of it |
| A move, with the load ending after 29 s | 28 to 33 s. Each further minute of request IDs adds about 3 s | 420 ms |

### More data than memory

Three restarted nodes of 768 MiB each held 10 GiB, and served 9,000 operations a second for [an hour](cold-hour.md), without the page cache. A fifth of those read cold players. They had five cores of a very busy machine.

The median minute's p99 was 26 ms, and the worst 285. It was 8 to 9 ms in the three minutes when the shared disk was quiet.
Disk use grew by 12%, mostly in garbage, and had levelled off on two of the nodes. `scripts/soak.sh` makes such a run, and `scripts/cold.sh` a short one.

### Repair, backup and import

The first two rows had a whole machine. The others are single runs on 12 shared cores.

| job | result |
| --- | --- |
| Rebuilding a node of 2.5 GiB under the finale | 7.6 to 9.3 s, with up to three times the usual p99 |
| The event's update p99 at 120,000 a second, on 2 million members | 4.1 to 8.6 ms with an archive, and 4.1 to 6.9 without, in six pairs of runs |
| An archive's lag, to S3, through faults | About 1 s, and 2.8 s at worst |
| Backup and restore | 140 s and 40 s of CPU for each GiB of files |
| Restoring a board of 40 million | 46 s. With `--match`, 3 to 7 s a million after the replay |
| Restoring small keys to three nodes | 20 to 27 MiB of files a second |
| Importing a live board of 2 million | 10 s to copy, 14 s to verify, and 3.2 s for the cutover |
| Exporting small, cold keys | 8,000 a second, on a busy machine |

### Other commands

`scripts/timing` runs each family of commands on small and large values, beside Valkey 9.1. Its data was on tmpfs, so the table **leaves out the wait for a disk**.
Three nodes had 8 cores of a busy machine. 48 callers sent pipelines of 32, but whole large values, blocking pops and commands across slots went singly.
Each cell is Tallow's share of Valkey's rate, in the family's median case. [The cases](timing-runs.md) ran once for 150 ms, so the lowest are partly noise.

| family | cases | go-redis | its adapter | Go client | gateway | lowest, by any route |
| --- | --- | --- | --- | --- | --- | --- |
| Strings and keys | 19 | 0.33 | 0.31 | 0.28 | 0.19 | 0.11: `SET`, 100 KB |
| Hashes | 12 | 0.73 | 0.57 | 0.60 | 0.57 | 0.04: first `HRANDFIELD`, 20,000 fields |
| Sets | 15 | 0.37 | 0.33 | 0.34 | 0.25 | 0.03: first `SRANDMEMBER`, 20,000 members |
| Lists | 18 | 0.51 | 0.50 | 0.39 | 0.34 | 0.11: `RPUSH` and `LPOP`, 50 elements |
| Sorted sets | 32 | 0.72 | 0.53 | 0.63 | 0.46 | 0.15: `ZSCORE`, 100 scores |
| Scripts | 10 | 0.61 | 0.61 | 0.46 | 0.55 | 0.10: a script of 20 KB |
| Field expiry | 10 | 0.48 | 0.55 | 0.56 | 0.38 | 0.18: `HEXPIRE`, 15 expiring fields |
| Streams | 8 | 0.63 | 0.61 | 0.47 | 0.40 | 0.08: `XADD` and `XREADGROUP`, 30 entries |
| Bits | 10 | 0.30 | 0.26 | 0.27 | 0.24 | 0.12: `BITCOUNT`, 3 MB |
| HyperLogLog | 8 | 0.34 | 0.33 | 0.29 | 0.22 | 0.06: `PFADD`, 150 counted |
| Geo | 8 | 0.56 | 0.52 | 0.49 | 0.40 | 0.21: `GEOADD`, 40 places |
| Blocking pops | 2 | 0.29 | 0.36 | 0.21 | 0.22 | 0.10: `RPUSH` and `BLPOP`, 100 KB |
| Pub/sub | 2 | 1.43 | 0.70 | 1.42 | 0.77 | 0.33: `PUBLISH`, 100 B |
| Across slots | 4 | 0.37 | 0.43 | 0.37 | 0.26 | 0.12: `MSET`, 100 KB |
| All | 158 | 0.46 | 0.41 | 0.41 | 0.36 | |

The table's pops by go-redis and the gateway were final at once. Those that [can be withdrawn](../docs/guarantees.md#pops-without-a-request-id) are slower. On 8 cores of a busy machine, `valkey-benchmark -c 50 LPOP q` made 3,900 to 6,500 a second through one gateway, and 2,400 to 3,100 through three, where `RPUSH` made 10,000 to 20,600. A key passes at most eight in a round trip, however deep the pipelines.

On one real disk, `SET` of 100 KB ran 770 to 930 times a second, where the disk allows about 2,600 for three synced copies. Valkey made 11,000, or 1,200 when it synced too.

```sh
go build -o bin/ ./cmd/tallow ./scripts/timing
TMPDIR=/dev/shm taskset -c 8-11 bin/timing --tallow bin/tallow --server-cores 0-7 families --duration 150ms --rounds 1
```
