# Runs at scale

These are runs of release 0.1.0, on separate machines. [scale.md](scale.md) has the bottlenecks.

**Lanternfall's 600,000 operations a second were not run until [later](full-size.md).** We thought that it needed about 130 machines like those below, and 37 could be had.
The full layout of 200 nodes and 3,000 game servers has held 160,000 a second for 10 minutes, and 240,000 for 10 s. 1,000 nodes have run at light load.

The machines were virtual, with 4 or 8 AMD EPYC cores and 4 GiB a core, and their speed varies by up to a factor of two. A round trip took about 2 ms.
**Their network is the limit:** it runs through a tunnel on one of each machine's cores, which carries about 90,000 packets a second. An operation takes 3 at the game server, and 5 to 8 at the nodes.
There were always 4,096 partitions, and no TLS. Nodes ran with `GOMAXPROCS=2` and `--link-spacing 4ms` unless stated. Every figure is from one run.

Those runs predate [rounds and partners](../internal/repl/replica/doc.go), which replace `--link-spacing` and have not been measured on separate machines.
On one machine, twelve nodes at 3,000 game operations a second each take 3.2 packets an operation, against 3.7 before and 2.8 for an echo. Their CPU is unchanged, at twice the echo's.
A cluster that was created by release 0.1 keeps its placement, and takes 3.5.

## Ten minutes at 200 nodes

The game workload at 160,000 operations a second, 5,300 of them updates to the 5M board, with 4M players and 600,000 connections. The board's primary had a machine of 8 cores and `GOMAXPROCS=8`, and 199 nodes shared 23 more.
Eleven others ran the game servers. Two of the 5 controllers had machines of their own, the leader among them.

| | p50 | p99 | slowest |
| --- | --- | --- | --- |
| Score updates | 11.7 ms | 30.6 ms | 188 ms |
| All operations | 9.8 ms | 28.8 ms | 220 ms |
| Score updates as an echo (`--echo`, 12 s) | 2.9 ms | 14.8 ms | 39 ms |

All 28.9 million acknowledged writes were verified, with **none lost or doubled**, and no request ended in an error.
Measured from outside, the median machine was at 92% of its cores, and the busiest, game servers' machines, at 100%. The controllers' leader used 0.1 of a core.

The board's full load was run by itself, on a machine of 8 cores in a cluster of 11 nodes, with `--link-spacing 1ms`, for 15 s:

| finale, from 3,000 game servers | score p50 | score p99 | echo p99 |
| --- | --- | --- | --- |
| 30,000 a second, 20,000 of them updates | 6.0 ms | 10.0 ms | 3.6 ms |
| 60,000 a second | 6.5 ms | 13.6 ms | |

## Faults at that load

One run of 215 s on the same cluster. Afterwards 39.4 million writes were verified, with **none lost or doubled**, and no request had ended in an error.
In a quiet second, p99 was about 30 ms, and from none to 1,200 requests took 50 ms or more.

| event | slowest request | afterwards |
| --- | --- | --- |
| Power cut of the board's primary's machine | 221 ms | p99 was normal after 2 s. In those, 194 requests to other machines took 50 to 116 ms |
| Another machine cut off silently | 295 ms | p99 was normal after 2 s. In those, 589 requests to other machines took 50 to 83 ms |
| The controllers' leader killed | no change | A new leader after 81 ms |
| The board moved, in 8.5 s | a score update, 72 ms | |
| 10 of the 24 machines restart their nodes at once | 7.9 s | p99 was above 500 ms for 9 s. The board's new machine, which had eight other nodes, was overloaded for 20 s more, with waits of up to 3.8 s. While primaries returned, p99 was 32 to 52 ms |
| All game servers reconnect and fetch routes at once | 14 s | Seconds of latency for 11 s, then normal. The generators themselves ran 1.9 s late. No failover followed |

Once, with no fault, one machine's requests took up to 573 ms for 2 s. The cause is not known.

Two each of go-redis and rueidis ran alongside with the [recipes](../docs/clients.md), and got 39,852 right answers and no wrong one. With their default timeouts, they waited out nearly all 12 s of the silent cut.

| size of the reply | `CLUSTER SLOTS` | `CLUSTER SHARDS` | `TALLOW ROUTES 0` |
| --- | --- | --- | --- |
| 200 nodes, fresh | 17.9 KB | 49 KB | 11 KB |
| 20 s after the ten machines restarted | 51 KB | 55 KB | 12 KB |
| After all the faults | 18.6 KB | 49 KB | 11 KB |
| Computed, with no two neighbouring partitions on one primary | 375 KB | 108 KB | 32 KB |
| 1,000 nodes, just after four machine failures | 128 KB | 236 KB | 49 KB |

**Keep the network below saturation.** At 220,000 a second on 22 machines, four machines' tunnels filled. Their partitions failed over again and again, requests waited up to 50 s, and it had not recovered after a minute.
The client has since learned to ask less in an overload, but that run was not repeated.

## Growth

The game workload from 3,000 game servers, with 25,000 members and 20,000 players a node, and about one core a node. Trials last 8 to 10 s, except the ten minutes above.
Each cell has the p99 of all operations, and the CPU an operation that the nodes' machines counted, kernel and tunnel included. Tallow's processes had 45 to 60% of that.

| nodes | machines | 800 a second a node | 1,200 | 1,600 | 2,000 |
| --- | --- | --- | --- | --- | --- |
| 12 | 3 of 4 cores | 16 ms, 754 µs | 24 ms, 542 µs | 30 ms, 421 µs | 36 ms, 343 µs |
| 27 | 3 of 8 cores | 17 ms, 658 µs | 21 ms, 481 µs | 24 ms, 353 µs | 42 ms, 301 µs |
| 50 | 6 of 8 cores | 23 ms, 679 µs | 49 ms, 479 µs | 377 ms, 382 µs | 1.2 s, 311 µs |
| 200 | 24, then 22, of 8 cores | 29 ms, 643 µs | 68 ms, 438 µs | | |

An operation costs no more in a larger cluster, and less at a higher rate, since batches grow. But **a node of 200 reached at most 60% of the rate of a node of 12, where the aim is 80%**.
Nine nodes shared a tunnel instead of four, and the slowest machine sets the limit for all. With 2 cores a node and `--link-spacing 2ms`, 12 nodes ran 6,000 a second each at a p99 of 27 ms.

## 1,000 nodes

37 or 38 nodes on each of 27 machines, with `GOMAXPROCS=1` and `--memory 256MiB --heartbeat 200ms --silence 450ms`, since so many share each core. Each of 5 controllers had its own machine.
Ten game servers sent 3,000 operations a second through the four failures below; p99 was 9.5 ms over all, and no answer was wrong.

| | |
| --- | --- |
| From starting the processes until every partition serves | 3.4 s |
| A machine's nodes killed, until the map has all their new primaries | 0.17 and 0.18 s |
| A machine's nodes frozen for 3 s, the same | 0.57 and 0.56 s. The killed machines were still down, and a few requests waited for the thaw |
| The controllers' leader | 0.43 of a core |
| Peer links of a node | 12 on each of three sampled, as at 200 nodes. Heartbeats go by link |

To repeat these, see [deployment](../docs/deployment.md) and [several machines](../docs/performance.md#several-machines). [journal/scale.md](scale.md) has the bottlenecks.

## The size of the routes

| reply | 200 nodes, settled | 200 nodes, at worst | 1,000 nodes, after failures |
| --- | --- | --- | --- |
| `CLUSTER SLOTS` | 18 KB | 375 KB | 128 KB |
| `CLUSTER SHARDS` | 49 KB | 108 KB | 236 KB |
| `TALLOW ROUTES 0` | 11 KB | 32 KB | 49 KB |

## 200 nodes on one machine

At 91fb5de6, 200 nodes of 256 MiB ran as 20 machines on 32 cores. For two minutes they carried the game at 2,000 operations a second, beside `historycheck`.
Five machines and four single nodes were killed in turn, each for 4 s. None of 72,866 acknowledged writes was wrong, and the record of 179,613 attempts kept every promise that it checks.
The longest gap in score updates was 1 s, and the p99 was 549 ms at a load of about 180.
