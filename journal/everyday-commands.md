# Everyday commands

Releases 0.3 and 0.4 together lost 45% of pipelined writes at nodes, and a third of reads, and no test noticed.

All figures here are from eight cores of a crowded virtual machine: six for `tallow dev`, and two for `valkey-benchmark`. CPU is in µs a command, summed over the three nodes, with pipelines of 16, 20,000 keys and data in memory. It is the median and range of five alternating runs. No quiet machine was free.

## Fewer partitions in `tallow dev` and the scripts

A node of a cluster of 200 holds 61 replicas, but `tallow dev`, `compare.sh` and `hugeboard.sh` put 2,500 to 4,096 on each. They now give it about 64. `init` keeps 4,096, since its count is permanent. This makes measurements like a deployment, and makes no deployment faster.

| CPU | 4,096 | 64 |
| --- | --- | --- |
| `GET` at nodes | 6.3 (6.2-6.6) | 5.3 (4.7-5.5) |
| `GET`, the gateway's part | 7.2 (6.8-7.4) | 6.8 (6.2-7.0) |
| `SET` at nodes | 18.1 (17.5-25.0) | 20.0 (19.2-21.7) |

A prototype on 0.4.0 had promised 1.6 to 1.9 times the writes. That did not appear here, though [a million keys on a disk](#beside-040-and-valkey) show a quarter less CPU in two of four kinds of write. The likely reason is that replicas have since come to take fewer steps, which was the same saving.

## A test of counted work

`internal/testing/pathwork` runs the shipped connections, driver, replicas and engines in one `synctest` bubble, and counts the work of all its goroutines. It fails at 5% above its record, and at 20% below, so that a saving is kept. It leaves out sockets, the log's encoding and package `node`.

Its first version (614f3196) failed by chance. There were four causes:

| cause | spread | cure |
| --- | --- | --- |
| A gateway raises `GOMAXPROCS` as it starts, so goroutines ran at once and batches varied | 13% | Set it to 1 afterwards |
| The cheapest round counted, which picks out luck | | The median of 64 |
| Seeds of hashes, and the names in request IDs | 0.6% | The counting build gives each goroutine a fixed sequence |
| Pooled channels passed from one bubble to the next | A crash | One bubble |

In 20 runs on two crowded cores, each count then stayed within 0.2%. That is not exact. What is left is untraced.

## The gateway

A pipelined `GET` costs it 7 µs, of which the kernel has 20%. The profile is flat: no function has over 2.6% to itself.

| part | share |
| --- | --- |
| Parsing, dispatch and the connection's order | 25% |
| The driver's request and queue, on the way out | 20% |
| The driver's reading of replies | 18% |
| Taking calls back, and writing to clients | 24% |
| Writing to nodes, and waiting | 9% |

- **Tried and dropped:** a pool for the map of a connection's queues, with keys of 32 bits. It gave 6.2 (6.0-6.8) against 6.8 (6.2-7.0), nothing at nodes, and no change in counted work.
- **Not built: loops that fill one at a time.** A lone `GET` costs 26 to 29 µs, of which the kernel has 56%. Writes to nodes take 19% and waits 11%, and only those would shrink. One loop in place of four saved the nodes 11 to 20% of a lone `SET` and `GET` in five of six pairs of runs, and rates were lost in noise.
  Giving new connections to the first loop fails, because pools connect while idle and would all stay there. Sharing one thread and one set of links needs a connection to change links, which is safe only while it is idle, and under overload none is. So it takes moving a live connection between workers. An edge already has one set of links, and on two cores one loop.

## A profile-guided build

`scripts/pgo.sh` makes a profile of 165 KB.

| CPU | without | with |
| --- | --- | --- |
| `SET` at nodes | 20.7 (18.0-22.3) | 17.6 (17.1-19.6) |
| `GET` at nodes | 5.2 (4.8-6.3) | 4.7 (4.2-4.9) |
| `GET`, the gateway's part | 6.5 (6.4-7.0) | 6.3 (6.0-6.7) |
| `ZINCRBY`, one board | 15.0 (13.8-15.3) | 14.6 (13.4-15.0) |
| A script's loop of 3,000 passes | 2,101 (1,917-2,206) | 2,024 (1,936-2,246) |

It is not checked in. A build with it compiles every dependency again, which took 7 minutes of CPU, and CI would do so three times: plain, with the race detector, and for macOS. With `-pgo=off` there, CI would not test what ships. The board's updates gain too little to tell.

## The worst gaps

| case | found | done |
| --- | --- | --- |
| `BITCOUNT`, 3 MB | 1,060 µs (900-1,100) against Valkey's 170. Two thirds was the scalar loop | AVX2 (`base/popcount`): 506 (457-577). The loop alone went from 494 to 195. The rest is a look-up for each chunk of 4 KB |
| A subscription | At the gateway, 325 µs on one connection and 165 on 20, and over 1 KB. Of 150,000 channels on nodes of 1 GiB, some got `OOM`. Each waits alone for three hubs, and a slot's first also makes its group, three seats and six probes | Nothing. A pipeline's subscriptions should share one round |
| A script's plain loop | 600 ns a pass, against Valkey's 20. The interpreter library's dispatch, boxed numbers and check of its context take most; `%` is a call of a helper, a third; the meter takes 5% | Nothing. It needs an interpreter of our own, with the same count of steps |
| `SET`, 100 KB | 3,900 µs at the nodes. Pebble's compactions take 27%, and copying 15%, in ten places of which none has 2% | Nothing |
| The first `SRANDMEMBER` of 20,000 members | 1.7 ms, and 1.1 for the second, with the client's round trip. The set's index had been made as it grew, so this missed the cold case | Nothing |

## Beside 0.4.0 and Valkey

`valkey-benchmark -r 1000000` with 50 clients, on a shared disk, in three alternating runs of 1 s. Each cell has thousands a second, with their range, and then the median CPU. The machine's load makes the rates vary up to eightfold, so go by CPU.
Valkey has two replicas, and three shards in the rows for nodes. Tallow is fe30c393 or just after, so its log still used Linux AIO.

| case | 0.4.0 | 4,096 partitions | 64 partitions | Valkey that syncs | Valkey that saves nothing |
| --- | --- | --- | --- | --- | --- |
| Nodes, lone `SET` | 13 (9-15); 109 | 17 (15-21); 84 | 25 (16-25); 64 | 34 (12-46); 49 | 138 (20-138); 21 |
| Nodes, lone `GET` | 31 (30-44); 36 | 35 (24-93); 45 | 64 (45-118); 26 | 127 (35-140); 12 | 103 (26-141); 12 |
| Nodes, pipelined `SET` | 82 (67-85); 27 | 66 (49-123); 23 | 91 (62-129); 23 | 235 (73-244); 13 | 494 (146-583); 7.5 |
| Nodes, pipelined `GET` | 261 (80-302); 7.1 | 163 (147-357); 8.0 | 432 (148-554); 4.9 | 1,254 (246-1,472); 1.6 | 880 (441-1,184); 1.7 |
| Gateway, lone `SET` | 11 (7-11); 162 | 15 (12-16); 136 | 11 (9-18); 131 | 24 (8-34); 31 | 83 (17-84); 19 |
| Gateway, lone `GET` | 17 (11-28); 70 | 33 (20-62); 61 | 47 (17-55); 51 | 27 (11-86); 11 | 81 (15-83); 11 |
| Gateway, pipelined `SET` | 34 (25-36); 58 | 48 (22-64); 53 | 58 (33-58); 37 | 121 (63-213); 10 | 303 (53-342); 6.8 |
| Gateway, pipelined `GET` | 113 (86-127); 16 | 111 (69-258); 17 | 132 (60-166); 14 | 389 (303-730); 1.6 | 625 (91-669); 1.5 |

At nodes, the aims were all of a syncing Valkey's writes and 0.6 of its pipelined reads. **All three are missed**: lone writes reach 0.7, pipelined writes 0.4, and pipelined reads 0.35 to 0.5. Release 0.2 and the game's highest rate were not measured.

| pipelined, at nodes | share of the CPU |
| --- | --- |
| `SET` | Applying on three copies 41%, with its fetching ahead; Pebble's batches and flushes 17%; clients' sockets and parsing 11%; admitting and logging 7% |
| `GET` | Admitting and reading 35%; parsing 22%; replies 17% |

The three main threads have over 70% of that work, so the next step is a node that spreads its partitions over cores.
