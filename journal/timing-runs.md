# Runs of every command family beside Valkey

"This release" means builds between 0.2.0 and commit 8c25d11.

    go build -o bin/ ./cmd/tallow ./scripts/timing
    export TMPDIR=/dev/shm
    taskset -c 8-12 bin/timing --tallow bin/tallow --server-cores 0-7 families --duration 200ms --rounds 1
    taskset -c 8-12 bin/timing --tallow bin/tallow --server-cores 0-7 sizes --rounds 2
    taskset -c 8-12 bin/timing --tallow bin/tallow --server-cores 0-7 positions
    taskset -c 8-12 bin/timing --tallow bin/tallow --server-cores 0-7 turns

The program starts both systems itself, and needs Linux, `valkey-server` and `valkey-cli`. `--only` picks rows.
The systems take turns on the same cores. Unless a section says otherwise, those were 8, the callers had 5 others, and each figure is the better of two rounds at release 0.1.0.

These figures are from a 32-core AMD EPYC virtual machine that was shared with other work, at a load average of 35 to 100. Compare along a row, and treat gaps under 1.5× as ties.
The data was on tmpfs, **so they show what commands cost the processors, and leave out the wait for a disk's sync**. [Performance](../docs/performance.md) has latency on a disk.

Tallow has three nodes and 4,096 partitions. It logs each write on all three, syncs it on two and confirms each read, and the Go client and the gateway add request IDs.
Valkey 9.1 has three shards with two replicas each, **writes no log and waits for no replica**. It is driven by go-redis in cluster mode, as is Tallow's first column,
and runs a Lua script in place of each leaderboard command, or a flag key for `FREEZE`.

## Commands a second

48 callers each send pipelines of 32 commands to random keys: 3,000 or 10,000 small ones, 300 large strings or 12 collections of 300 or more. Commands on a whole large value go singly, from 6 callers.
The callers' own cores limit the fastest rows. The figures are this release's. The servers had 6 cores, which the gateway shared, and the callers 4. Each figure is one round of 200 ms, so single rows are rough.

| | go-redis | Go client | gateway |
| --- | ---: | ---: | ---: |
| Share of Valkey's rate in the median row | 0.52 | 0.54 | 0.45 |
| Rows under 0.3, of 96 | 19 | 22 | 24 |

In the median row the Go client has 0.95 of go-redis's rate. Most of the slow rows are writes, which the nodes bound by every route. The first picks from a large hash also fill its [scan cache](mirrors.md).

| command | value | Valkey | go-redis | Go client | gateway |
| --- | --- | ---: | ---: | ---: | ---: |
| `GETRANGE` | 100 B | 530,000 | 470,000 | 280,000 | 240,000 |
| `GETRANGE` | 100 KB | 570,000 | 420,000 | 480,000 | 270,000 |
| `SETRANGE` | 100 B | 360,000 | 100,000 | 80,000 | 74,000 |
| `SETRANGE` | 100 KB | 400,000 | 53,000 | 33,000 | 49,000 |
| `APPEND` | 100 B | 350,000 | 82,000 | 74,000 | 38,000 |
| `APPEND` | 100 KB | 300,000 | 52,000 | 56,000 | 68,000 |
| `GET` | 100 B | 470,000 | 180,000 | 400,000 | 230,000 |
| `GET` | 100 KB | 16,000 | 8,600 | 8,500 | 6,900 |
| `MGET` | 100 B | 370,000 | 350,000 | 360,000 | 190,000 |
| `MGET` | 100 KB | 8,100 | 1,700 | 1,500 | 1,400 |
| `SET` | 100 B | 350,000 | 92,000 | 71,000 | 65,000 |
| `SET` | 100 KB | 7,600 | 1,300 | 1,300 | 1,400 |
| `INCR` | integer | 450,000 | 140,000 | 140,000 | 70,000 |
| `EXISTS` | 100 B | 480,000 | 500,000 | 440,000 | 270,000 |
| `EXISTS` | 100 KB | 580,000 | 530,000 | 490,000 | 360,000 |
| `EXPIRE+PERSIST` | 100 B | 390,000 | 160,000 | 120,000 | 82,000 |
| `EXPIRE+PERSIST` | 100 KB | 440,000 | 140,000 | 100,000 | 100,000 |
| `COPY+DEL` | 20 fields | 350,000 | 71,000 | 68,000 | 87,000 |
| `COPY+DEL` | 20,000 fields | 620 | 82 | 87 | 64 |
| `HGET` | 20 fields | 440,000 | 290,000 | 310,000 | 230,000 |
| `HGET` | 20,000 fields | 350,000 | 380,000 | 330,000 | 310,000 |
| `HSET` | 20 fields | 300,000 | 84,000 | 71,000 | 68,000 |
| `HSET` | 20,000 fields | 290,000 | 120,000 | 92,000 | 100,000 |
| `HINCRBY` | 20 fields | 270,000 | 85,000 | 88,000 | 74,000 |
| `HINCRBY` | 20,000 fields | 290,000 | 100,000 | 110,000 | 100,000 |
| `HRANDFIELD` | 20 fields | 420,000 | 390,000 | 330,000 | 280,000 |
| `HRANDFIELD` | 20,000 fields | 340,000 | 18,000 | 14,000 | 190,000 |
| `HSCAN` | 20 fields | 200,000 | 190,000 | 190,000 | 130,000 |
| `HSCAN` | 20,000 fields | 270,000 | 230,000 | 230,000 | 210,000 |
| `HGETALL` | 20 fields | 240,000 | 250,000 | 250,000 | 250,000 |
| `HGETALL` | 20,000 fields | 230 | 370 | 290 | 150 |
| `SISMEMBER` | 50 members | 460,000 | 330,000 | 290,000 | 210,000 |
| `SISMEMBER` | 20,000 members | 510,000 | 240,000 | 250,000 | 210,000 |
| `SADD+SREM` | 50 members | 330,000 | 100,000 | 95,000 | 58,000 |
| `SADD+SREM` | 20,000 members | 340,000 | 130,000 | 120,000 | 110,000 |
| `SRANDMEMBER` | 50 members | 430,000 | 210,000 | 190,000 | 160,000 |
| `SRANDMEMBER` | 20,000 members | 67,000 | 25,000 | 72,000 | 84,000 |
| `SADD+SPOP` | 50 members | 300,000 | 87,000 | 72,000 | 79,000 |
| `SADD+SPOP` | 20,000 members | 270,000 | 92,000 | 87,000 | 110,000 |
| `SMEMBERS` | 50 members | 220,000 | 220,000 | 270,000 | 130,000 |
| `SMEMBERS` | 20,000 members | 380 | 480 | 250 | 270 |
| `SINTERCARD` | 50 members | 130,000 | 60,000 | 78,000 | 53,000 |
| `SINTERCARD` | 20,000 members | 970 | 160 | 250 | 420 |
| `SUNIONSTORE` | 50 members | 37,000 | 13,000 | 14,000 | 12,000 |
| `SUNIONSTORE` | 20,000 members | 120 | 29 | 38 | 44 |
| `SADD+SPOP` | 300 members | 390,000 | 110,000 | 110,000 | 96,000 |
| `RPUSH+LPOP` | 50 elements | 320,000 | 130,000 | 100,000 | 77,000 |
| `RPUSH+LPOP` | 20,000 elements | 330,000 | 120,000 | 150,000 | 130,000 |
| `LINDEX` | 50 elements | 460,000 | 360,000 | 330,000 | 240,000 |
| `LINDEX` | 20,000 elements | 420,000 | 330,000 | 290,000 | 220,000 |
| `LSET` | 50 elements | 290,000 | 87,000 | 70,000 | 80,000 |
| `LSET` | 20,000 elements | 240,000 | 100,000 | 120,000 | 93,000 |
| `LRANGE` | 50 elements | 260,000 | 260,000 | 270,000 | 190,000 |
| `LRANGE` | 20,000 elements | 320,000 | 280,000 | 230,000 | 190,000 |
| `LPUSH+LTRIM` | 50 elements | 410,000 | 140,000 | 120,000 | 75,000 |
| `LPUSH+LTRIM` | 20,000 elements | 300,000 | 170,000 | 150,000 | 140,000 |
| `LRANGE` of all | 50 elements | 250,000 | 170,000 | 180,000 | 140,000 |
| `LRANGE` of all | 20,000 elements | 560 | 500 | 310 | 280 |
| `LPOS` | 50 elements | 400,000 | 190,000 | 240,000 | 160,000 |
| `LPOS` | 20,000 elements | 2,900 | 1,900 | 1,800 | 1,800 |
| `SORT_RO` | 50 elements | 150,000 | 76,000 | 70,000 | 73,000 |
| `SORT_RO` | 20,000 elements | 170 | 260 | 220 | 180 |
| `LINSERT+LREM` | 50 elements | 290,000 | 77,000 | 74,000 | 65,000 |
| `LINSERT+LREM` | 20,000 elements | 4,000 | 960 | 980 | 1,000 |
| `ZSCORE` | 100 scores | 390,000 | 210,000 | 350,000 | 170,000 |
| `ZSCORE` | 20,000 scores | 580,000 | 280,000 | 340,000 | 270,000 |
| `ZREVRANK` | 100 scores | 460,000 | 390,000 | 350,000 | 250,000 |
| `ZREVRANK` | 20,000 scores | 480,000 | 350,000 | 360,000 | 270,000 |
| `ZINCRBY` | 100 scores | 190,000 | 75,000 | 67,000 | 66,000 |
| `ZINCRBY` | 20,000 scores | 200,000 | 140,000 | 120,000 | 93,000 |
| `ZADD+ZREM` | 100 scores | 230,000 | 90,000 | 78,000 | 80,000 |
| `ZADD+ZREM` | 20,000 scores | 400,000 | 210,000 | 160,000 | 140,000 |
| `ZREVRANGE` | 100 scores | 180,000 | 150,000 | 140,000 | 130,000 |
| `ZREVRANGE` | 20,000 scores | 210,000 | 240,000 | 260,000 | 180,000 |
| `ZRANGEBYSCORE` | 100 scores | 280,000 | 150,000 | 140,000 | 130,000 |
| `ZRANGEBYSCORE` | 20,000 scores | 230,000 | 230,000 | 210,000 | 160,000 |
| `ZCOUNT` | 100 scores | 380,000 | 290,000 | 320,000 | 280,000 |
| `ZCOUNT` | 20,000 scores | 640,000 | 630,000 | 560,000 | 290,000 |
| `ZSCAN` | 100 scores | 75,000 | 41,000 | 46,000 | 38,000 |
| `ZSCAN` | 20,000 scores | 190,000 | 200,000 | 220,000 | 160,000 |
| `ZINCRBY+ZREVRANK` | 100 scores | 280,000 | 110,000 | 100,000 | 90,000 |
| `ZINCRBY+ZREVRANK` | 20,000 scores | 260,000 | 180,000 | 130,000 | 110,000 |
| `ZRANGE` of all | 100 scores | 59,000 | 62,000 | 57,000 | 50,000 |
| `ZRANGE` of all | 20,000 scores | 310 | 370 | 230 | 140 |
| `ZUNIONSTORE` | 100 scores | 23,000 | 8,000 | 9,900 | 7,800 |
| `ZUNIONSTORE` | 20,000 scores | 95 | 66 | 70 | 85 |
| `ZRANGESTORE` of all | 100 scores | 7,700 | 11,000 | 11,000 | 11,000 |
| `ZRANGESTORE` of all | 20,000 scores | 120 | 30 | 31 | 28 |
| `ZREVAROUND` | 100 scores | 110,000 | 230,000 | 190,000 | 160,000 |
| `ZREVAROUND` | 20,000 scores | 71,000 | 170,000 | 200,000 | 180,000 |
| `ZMREVRANK` | 100 scores | 20,000 | 110,000 | 72,000 | 86,000 |
| `ZMREVRANK` | 20,000 scores | 16,000 | 68,000 | 65,000 | 70,000 |
| `ZINCRTIE` | 100 scores | 130,000 | 65,000 | 65,000 | 58,000 |
| `ZINCRTIE` | 20,000 scores | 130,000 | 120,000 | 99,000 | 96,000 |
| `FREEZE+THAW` | 100 scores | 290,000 | 120,000 | 100,000 | 73,000 |
| `FREEZE+THAW` | 20,000 scores | 280,000 | 300,000 | 220,000 | 150,000 |

## Scripts

`families --only 'script|ZINCRBY' --duration 500ms --rounds 2`, with 8 cores for the servers and 4 for the callers. The figures are commands a second, and this release's.

| command | boards | Valkey | go-redis | Go client | gateway |
| --- | --- | ---: | ---: | ---: | ---: |
| `ZINCRBY` | 3,000 of 100 | 510,000 | 156,000 | 152,000 | 127,000 |
| The same in a one-line script | | 318,000 | 97,000 | 90,000 | 71,000 |
| `ZINCRBY` | 12 of 20,000 | 420,000 | 290,000 | 255,000 | 200,000 |
| The same in a one-line script | | 335,000 | 163,000 | 163,000 | 115,000 |
| The same behind 20 KB of functions | | 262,000 | 54,000 | 52,000 | 47,000 |
| `ZINCRBY` | 1 of 1,000,000 | 179,000 | 325,000 | 255,000 | 203,000 |
| The same in a one-line script | | 106,000 | 170,000 | 151,000 | 124,000 |

## Reads and writes in turn

One connection sends 30,000 pairs of commands on one key as a pipeline, to the gateway or straight to the key's Valkey primary. The servers had 6 cores, and each figure is the best of three rounds of this release.

| in turn | Valkey, µs a command | gateway, µs | ratio |
| --- | ---: | ---: | ---: |
| `SET`, `SET` | 1.8 | 6.0 | 3.2 |
| `ZINCRBY`, `ZREVRANK` | 1.6 | 5.3 | 3.2 |

A read that returns data makes the write behind it wait for a commit. `GET` and `SET` in turn took about 300 µs a command, at the node and through the gateway, in one run of 2,000 pairs on a busy machine.

## One command on a whole collection

One caller, through go-redis, on a collection that has just been loaded and not yet read. `twin` is a copy of `key`, `...` repeats once for each element, and `half` and `tenth` are shares of their number.
In Tallow [only the key's partition waits meanwhile](../docs/limits.md#long-commands).

| command | of | 20,000: Valkey, ms | Tallow, ms | 200,000: Valkey, ms | Tallow, ms |
| --- | --- | ---: | ---: | ---: | ---: |
| `HSET new member n ...` | fields | 7.8 | 29 | 76 | 250 |
| `HSET key newn n ...` | fields | 8.8 | 18 | 110 | 210 |
| `HMGET key any ...` | fields | 7.6 | 12 | 77 | 120 |
| `HDEL key member ...` | fields | 5.1 | 16 | 43 | 140 |
| `HGETALL key` | fields | 8.1 | 7.3 | 100 | 88 |
| `HRANDFIELD key tenth` | fields | 2.3 | 8.8 | 24 | 75 |
| `COPY key new` | fields | 2.6 | 7.1 | 21 | 96 |
| `SADD new member ...` | members | 3.9 | 16 | 43 | 130 |
| `SADD key newn ...` | members | 6.4 | 17 | 66 | 150 |
| `SMISMEMBER key newn ...` | members | 3.7 | 11 | 42 | 94 |
| `SREM key member ...` | members | 4.5 | 18 | 41 | 170 |
| `SPOP key tenth` | members | 3.1 | 11 | 26 | 86 |
| `SRANDMEMBER key -tenth` | members | 3.4 | 5.5 | 21 | 83 |
| `SSCAN key 0 COUNT tenth` | members | 0.9 | 1.0 | 4.6 | 1.9 |
| `SINTERCARD 2 key twin` | members | 1.3 | 6.4 | 9.5 | 75 |
| `SDIFF key twin` | members | 1.3 | 5.3 | 11 | 56 |
| `SINTERSTORE new key twin` | members | 4.4 | 17 | 39 | 120 |
| `SUNIONSTORE new key twin` | members | 4.5 | 16 | 34 | 160 |
| `ZINTERSTORE new 2 key twin` | members | 12 | 22 | 190 | 170 |
| `RPUSH key member ...` | elements | 3.5 | 23 | 37 | 130 |
| `LPOP key half` | elements | 2.1 | 6.0 | 19 | 28 |
| `LRANGE key 0 -1` | elements | 2.7 | 4.3 | 27 | 39 |
| `LPOS key absent RANK -1` | elements | 0.6 | 3.1 | 3.6 | 15 |
| `LINSERT key BEFORE half new` | elements | 0.5 | 4.8 | 2.1 | 13 |
| `LREM key 1 half` | elements | 0.7 | 4.5 | 1.8 | 10 |
| `SORT key ALPHA LIMIT 0 10` | elements | 3.8 | 13 | 40 | 140 |
| `SORT key ALPHA STORE new` | elements | 4.0 | 20 | 41 | 220 |
| `ZADD new n any ...` | scores | 9.0 | 16 | 120 | 220 |
| `ZMSCORE key any ...` | scores | 7.2 | 7.8 | 76 | 88 |
| `ZREM key member ...` | scores | 5.3 | 9.5 | 43 | 120 |
| `ZPOPMIN key tenth` | scores | 1.5 | 2.0 | 11 | 17 |
| `ZREMRANGEBYRANK key 0 half` | scores | 1.5 | 5.1 | 12 | 67 |
| `ZRANDMEMBER key tenth` | scores | 3.4 | 1.4 | 29 | 12 |
| `ZRANGESTORE new key 0 -1` | scores | 4.5 | 5.3 | 41 | 35 |
| `ZINTERSTORE new 2 key twin` | scores | 7.0 | 14 | 89 | 140 |
| `ZUNIONSTORE new 2 key twin` | scores | 7.4 | 13 | 110 | 110 |
| `COPY key new` | scores | 4.3 | 2.9 | 27 | 29 |

## Ranks and pages along a board

One caller, 5,000,000 members, 300 checked calls in each cell. The second phase starts with the first answer after the primary is killed.

| phase | read, p50 / p99 in µs | top | 25% | middle | 75% | bottom |
| --- | --- | --- | --- | --- | --- | --- |
| steady | rank | 201 / 551 | 201 / 549 | 203 / 419 | 197 / 375 | 201 / 408 |
| steady | page of 20 | 221 / 471 | 224 / 437 | 223 / 500 | 220 / 548 | 217 / 425 |
| steady | around me | 245 / 581 | 241 / 449 | 243 / 531 | 238 / 736 | 239 / 648 |
| just after a failover | rank | 209 / 405 | 213 / 471 | 217 / 492 | 211 / 400 | 211 / 440 |
| just after a failover | page of 20 | 235 / 547 | 236 / 504 | 234 / 696 | 236 / 723 | 238 / 658 |
| just after a failover | around me | 255 / 552 | 254 / 843 | 257 / 2182 | 248 / 531 | 255 / 887 |

## valkey-benchmark

`valkey-benchmark -P 16`, with its 50 connections, against `tallow dev` and one Valkey process without replicas. The servers had 3 cores and the benchmark 2, in one run each.
Each pipeline stays in one partition. Its default suite ends with streams and functions, which Tallow refuses.

| commands a second | one Valkey | gateway | `--cluster` |
| --- | ---: | ---: | ---: |
| `GET` | 1,100,000 | 470,000 | 1,300,000 |
| `SET` | 960,000 | 180,000 | 360,000 |
| `INCR` | 1,200,000 | 190,000 | 330,000 |
| `LPUSH` | 1,000,000 | 130,000 | 280,000 |
| `LPOP` | 890,000 | 170,000 | 310,000 |
| `SADD` | 1,300,000 | 250,000 | 400,000 |
| `SPOP` | 1,500,000 | 280,000 | 440,000 |
| `HSET` | 1,100,000 | 220,000 | 310,000 |
| `ZADD` | 1,100,000 | 200,000 | 270,000 |
| `ZPOPMIN` | 1,500,000 | 230,000 | 400,000 |
| `MSET` | 280,000 | 99,000 | 230,000 |

## What is slow

| what | why | instead |
| --- | --- | --- |
| A pipeline that alternates reads of data with writes to one partition | Each write [waits a round trip](../docs/clients.md#order-in-a-pipeline) for the read before it. Ranks, scores and lengths don't hold it up | Group the reads, or use `MULTI` |
| `DBSIZE`, `KEYS` and `FLUSHALL` | They ask every partition. `DBSIZE` takes 5 to 7 ms with 4,096 | Poll the `tallow_keys` metric |
| Writing values of 100 KB and more | Three nodes each write the value to their log and their store | Change a part, with `SETRANGE`, `APPEND` or a hash |
| The first walks over a large hash, set or list, and all walks over one too large for [a scan cache](mirrors.md) | They read Pebble, and step over deleted elements until those are compacted | |
