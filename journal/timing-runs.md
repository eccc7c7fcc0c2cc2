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

48 callers each send pipelines of 32 commands to random keys: thousands of small ones, or 6 to 300 large ones. Commands on a whole large value go singly, from 6 callers.
Blocking pops and commands across slots go singly too. Only the gateway splits the latter itself, so the other routes send a command for each key.

These are single rounds of 150 ms at b0a7b00, with 8 cores for the servers and 4 for the callers, which limit the fastest rows. Single cells are rough.
They come from four runs, joined for the summary in the manual. Two ran with `--settle 40ms`, which may leave some of Tallow's background work in Valkey's next turn.
Those have the lists from `LRANGE` on, the sorted sets, and all from `BITFIELD` on.

| family | command | value | Valkey | go-redis | its adapter | Go client | gateway |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: |
| strings and keys | GETRANGE | 100 B | 580,000 | 470,000 | 180,000 | 470,000 | 280,000 |
| strings and keys | GETRANGE | 100 KB | 490,000 | 440,000 | 410,000 | 410,000 | 290,000 |
| strings and keys | SETRANGE | 100 B | 520,000 | 120,000 | 86,000 | 78,000 | 75,000 |
| strings and keys | SETRANGE | 100 KB | 530,000 | 71,000 | 70,000 | 65,000 | 59,000 |
| strings and keys | APPEND | 100 B | 490,000 | 99,000 | 72,000 | 76,000 | 74,000 |
| strings and keys | APPEND | 100 KB | 470,000 | 160,000 | 160,000 | 130,000 | 100,000 |
| strings and keys | GET | 100 B | 510,000 | 240,000 | 240,000 | 280,000 | 260,000 |
| strings and keys | GET | 100 KB | 14,000 | 5,200 | 9,500 | 8,100 | 4,900 |
| strings and keys | MGET | 100 B | 480,000 | 360,000 | 260,000 | 240,000 | 270,000 |
| strings and keys | MGET | 100 KB | 8,400 | 3,500 | 2,800 | 2,800 | 1,600 |
| strings and keys | SET | 100 B | 400,000 | 110,000 | 89,000 | 78,000 | 72,000 |
| strings and keys | SET | 100 KB | 10,000 | 1,700 | 1,100 | 1,700 | 1,400 |
| strings and keys | INCR | integer | 560,000 | 120,000 | 93,000 | 83,000 | 80,000 |
| strings and keys | EXISTS | 100 B | 700,000 | 440,000 | 390,000 | 320,000 | 300,000 |
| strings and keys | EXISTS | 100 KB | 830,000 | 520,000 | 390,000 | 400,000 | 300,000 |
| strings and keys | EXPIRE+PERSIST | 100 B | 530,000 | 130,000 | 100,000 | 91,000 | 83,000 |
| strings and keys | EXPIRE+PERSIST | 100 KB | 480,000 | 200,000 | 160,000 | 150,000 | 130,000 |
| strings and keys | COPY+DEL | 20 fields | 420,000 | 74,000 | 81,000 | 73,000 | 70,000 |
| strings and keys | COPY+DEL | 20,000 fields | 720 | 110 | 110 | 94 | 110 |
| hashes | HGET | 20 fields | 420,000 | 360,000 | 330,000 | 360,000 | 230,000 |
| hashes | HGET | 20,000 fields | 510,000 | 370,000 | 240,000 | 320,000 | 340,000 |
| hashes | HSET | 20 fields | 410,000 | 110,000 | 93,000 | 68,000 | 80,000 |
| hashes | HSET | 20,000 fields | 400,000 | 180,000 | 140,000 | 170,000 | 140,000 |
| hashes | HINCRBY | 20 fields | 410,000 | 110,000 | 82,000 | 70,000 | 69,000 |
| hashes | HINCRBY | 20,000 fields | 370,000 | 170,000 | 150,000 | 160,000 | 120,000 |
| hashes | HRANDFIELD | 20 fields | 460,000 | 400,000 | 310,000 | 420,000 | 290,000 |
| hashes | HRANDFIELD | 20,000 fields | 360,000 | 25,000 | 14,000 | 150,000 | 250,000 |
| hashes | HSCAN | 20 fields | 310,000 | 260,000 | 220,000 | 200,000 | 140,000 |
| hashes | HSCAN | 20,000 fields | 360,000 | 260,000 | 250,000 | 320,000 | 260,000 |
| hashes | HGETALL | 20 fields | 280,000 | 260,000 | 210,000 | 160,000 | 250,000 |
| hashes | HGETALL | 20,000 fields | 280 | 340 | 340 | 280 | 170 |
| sets | SISMEMBER | 50 members | 810,000 | 440,000 | 430,000 | 350,000 | 320,000 |
| sets | SISMEMBER | 20,000 members | 520,000 | 430,000 | 260,000 | 230,000 | 290,000 |
| sets | SADD+SREM | 50 members | 470,000 | 140,000 | 120,000 | 98,000 | 79,000 |
| sets | SADD+SREM | 20,000 members | 590,000 | 250,000 | 200,000 | 200,000 | 150,000 |
| sets | SRANDMEMBER | 50 members | 450,000 | 340,000 | 250,000 | 130,000 | 110,000 |
| sets | SRANDMEMBER | 20,000 members | 110,000 | 3,000 | 120,000 | 93,000 | 97,000 |
| sets | SADD+SPOP | 50 members | 410,000 | 130,000 | 91,000 | 100,000 | 42,000 |
| sets | SADD+SPOP | 20,000 members | 400,000 | 140,000 | 100,000 | 110,000 | 57,000 |
| sets | SMEMBERS | 50 members | 250,000 | 170,000 | 210,000 | 230,000 | 220,000 |
| sets | SMEMBERS | 20,000 members | 710 | 650 | 560 | 390 | 270 |
| sets | SINTERCARD of two | 50 members | 160,000 | 64,000 | 66,000 | 62,000 | 56,000 |
| sets | SINTERCARD of two | 20,000 members | 930 | 150 | 240 | 370 | 300 |
| sets | SUNIONSTORE of two | 50 members | 59,000 | 14,000 | 11,000 | 14,000 | 11,000 |
| sets | SUNIONSTORE of two | 20,000 members | 240 | 53 | 62 | 60 | 50 |
| sets | SADD+SPOP | 300 members | 420,000 | 150,000 | 140,000 | 120,000 | 72,000 |
| lists | RPUSH+LPOP | 50 elements | 450,000 | 110,000 | 110,000 | 86,000 | 50,000 |
| lists | RPUSH+LPOP | 20,000 elements | 590,000 | 300,000 | 200,000 | 230,000 | 100,000 |
| lists | LINDEX | 50 elements | 620,000 | 530,000 | 320,000 | 400,000 | 350,000 |
| lists | LINDEX | 20,000 elements | 570,000 | 360,000 | 350,000 | 160,000 | 260,000 |
| lists | LSET | 50 elements | 440,000 | 110,000 | 79,000 | 76,000 | 68,000 |
| lists | LSET | 20,000 elements | 280,000 | 170,000 | 140,000 | 140,000 | 120,000 |
| lists | LRANGE | 50 elements | 290,000 | 340,000 | 220,000 | 360,000 | 350,000 |
| lists | LRANGE | 20,000 elements | 400,000 | 280,000 | 250,000 | 330,000 | 240,000 |
| lists | LPUSH+LTRIM | 50 elements | 430,000 | 160,000 | 100,000 | 99,000 | 94,000 |
| lists | LPUSH+LTRIM | 20,000 elements | 550,000 | 180,000 | 150,000 | 200,000 | 120,000 |
| lists | LRANGE of all | 50 elements | 280,000 | 230,000 | 210,000 | 250,000 | 200,000 |
| lists | LRANGE of all | 20,000 elements | 950 | 500 | 670 | 380 | 320 |
| lists | LPOS | 50 elements | 550,000 | 190,000 | 290,000 | 110,000 | 190,000 |
| lists | LPOS | 20,000 elements | 3,700 | 1,900 | 1,700 | 1,500 | 1,300 |
| lists | SORT_RO | 50 elements | 200,000 | 95,000 | 110,000 | 81,000 | 67,000 |
| lists | SORT_RO | 20,000 elements | 360 | 300 | 310 | 430 | 320 |
| lists | LINSERT+LREM | 50 elements | 430,000 | 130,000 | 95,000 | 93,000 | 54,000 |
| lists | LINSERT+LREM | 20,000 elements | 4,800 | 1,300 | 1,700 | 1,500 | 1,600 |
| sorted sets | ZSCORE | 100 scores | 630,000 | 270,000 | 240,000 | 160,000 | 97,000 |
| sorted sets | ZSCORE | 20,000 scores | 740,000 | 590,000 | 480,000 | 510,000 | 200,000 |
| sorted sets | ZREVRANK | 100 scores | 550,000 | 230,000 | 130,000 | 360,000 | 240,000 |
| sorted sets | ZREVRANK | 20,000 scores | 570,000 | 380,000 | 370,000 | 160,000 | 260,000 |
| sorted sets | ZINCRBY | 100 scores | 230,000 | 86,000 | 71,000 | 65,000 | 63,000 |
| sorted sets | ZINCRBY | 20,000 scores | 310,000 | 190,000 | 140,000 | 190,000 | 120,000 |
| sorted sets | ZADD+ZREM | 100 scores | 310,000 | 110,000 | 110,000 | 92,000 | 73,000 |
| sorted sets | ZADD+ZREM | 20,000 scores | 450,000 | 220,000 | 170,000 | 170,000 | 130,000 |
| sorted sets | ZREVRANGE | 100 scores | 290,000 | 140,000 | 120,000 | 130,000 | 170,000 |
| sorted sets | ZREVRANGE | 20,000 scores | 240,000 | 190,000 | 180,000 | 320,000 | 170,000 |
| sorted sets | ZRANGEBYSCORE | 100 scores | 330,000 | 190,000 | 120,000 | 120,000 | 140,000 |
| sorted sets | ZRANGEBYSCORE | 20,000 scores | 260,000 | 210,000 | 220,000 | 240,000 | 120,000 |
| sorted sets | ZCOUNT | 100 scores | 470,000 | 390,000 | 280,000 | 160,000 | 260,000 |
| sorted sets | ZCOUNT | 20,000 scores | 570,000 | 440,000 | 210,000 | 430,000 | 210,000 |
| sorted sets | ZSCAN | 100 scores | 93,000 | 80,000 | 85,000 | 81,000 | 70,000 |
| sorted sets | ZSCAN | 20,000 scores | 290,000 | 260,000 | 200,000 | 240,000 | 180,000 |
| sorted sets | ZINCRBY+ZREVRANK | 100 scores | 330,000 | 120,000 | 120,000 | 120,000 | 110,000 |
| sorted sets | ZINCRBY+ZREVRANK | 20,000 scores | 430,000 | 230,000 | 170,000 | 150,000 | 130,000 |
| sorted sets | ZRANGE of all | 100 scores | 98,000 | 78,000 | 62,000 | 110,000 | 73,000 |
| sorted sets | ZRANGE of all | 20,000 scores | 320 | 270 | 380 | 210 | 160 |
| sorted sets | ZUNIONSTORE of two | 100 scores | 39,000 | 12,000 | 10,000 | 8,000 | 7,200 |
| sorted sets | ZUNIONSTORE of two | 20,000 scores | 120 | 61 | 72 | 58 | 71 |
| sorted sets | ZRANGESTORE of all | 100 scores | 12,000 | 15,000 | 11,000 | 9,700 | 11,000 |
| sorted sets | ZRANGESTORE of all | 20,000 scores | 170 | 31 | 29 | 35 | 43 |
| sorted sets | ZREVAROUND | 100 scores | 120,000 | 250,000 | 170,000 | 180,000 | 120,000 |
| sorted sets | ZREVAROUND | 20,000 scores | 140,000 | 230,000 | 230,000 | 290,000 | 190,000 |
| sorted sets | ZMREVRANK | 100 scores | 35,000 | 110,000 | 110,000 | 90,000 | 80,000 |
| sorted sets | ZMREVRANK | 20,000 scores | 28,000 | 100,000 | 92,000 | 76,000 | 90,000 |
| sorted sets | ZINCRTIE | 100 scores | 170,000 | 80,000 | 62,000 | 74,000 | 63,000 |
| sorted sets | ZINCRTIE | 20,000 scores | 170,000 | 160,000 | 170,000 | 150,000 | 130,000 |
| sorted sets | FREEZE+THAW | 100 scores | 350,000 | 160,000 | 130,000 | 120,000 | 94,000 |
| sorted sets | FREEZE+THAW | 20,000 scores | 380,000 | 350,000 | 180,000 | 290,000 | 210,000 |
| scripts | EVALSHA update | 100 scores | 170,000 | 62,000 | 32,000 | 50,000 | 38,000 |
| scripts | EVALSHA update | 20,000 scores | 230,000 | 99,000 | 94,000 | 100,000 | 79,000 |
| scripts | EVALSHA long | 100 scores | 180,000 | 27,000 | 24,000 | 23,000 | 18,000 |
| scripts | EVALSHA long | 20,000 scores | 190,000 | 28,000 | 33,000 | 34,000 | 32,000 |
| scripts | EVALSHA_RO rank | 100 scores | 330,000 | 300,000 | 290,000 | 200,000 | 240,000 |
| scripts | EVALSHA_RO rank | 20,000 scores | 370,000 | 290,000 | 300,000 | 180,000 | 270,000 |
| scripts | EVALSHA_RO json | 100 scores | 54,000 | 22,000 | 21,000 | 20,000 | 22,000 |
| scripts | EVALSHA_RO json | 20,000 scores | 53 | 110 | 100 | 90 | 91 |
| scripts | ZINCRBY | one board of 1,000,000 | 97,000 | 140,000 | 140,000 | 170,000 | 140,000 |
| scripts | EVALSHA update | one board of 1,000,000 | 68,000 | 120,000 | 110,000 | 74,000 | 82,000 |
| field expiry | HGET | 15 expiring fields | 520,000 | 310,000 | 380,000 | 440,000 | 260,000 |
| field expiry | HGET | 30,000 expiring fields | 500,000 | 310,000 | 440,000 | 260,000 | 240,000 |
| field expiry | HTTL | 15 expiring fields | 450,000 | 230,000 | 380,000 | 320,000 | 200,000 |
| field expiry | HTTL | 30,000 expiring fields | 500,000 | 210,000 | 230,000 | 290,000 | 150,000 |
| field expiry | HEXPIRE | 15 expiring fields | 320,000 | 72,000 | 59,000 | 62,000 | 58,000 |
| field expiry | HEXPIRE | 30,000 expiring fields | 290,000 | 110,000 | 95,000 | 130,000 | 88,000 |
| field expiry | HSETEX | 15 expiring fields | 280,000 | 66,000 | 68,000 | 84,000 | 63,000 |
| field expiry | HSETEX | 30,000 expiring fields | 280,000 | 100,000 | 81,000 | 93,000 | 81,000 |
| field expiry | HGETALL | 15 expiring fields | 280,000 | 250,000 | 180,000 | 260,000 | 240,000 |
| field expiry | HGETALL | 30,000 expiring fields | 130 | 130 | 150 | 200 | 90 |
| streams | XRANGE | 30 entries | 170,000 | 150,000 | 170,000 | 150,000 | 90,000 |
| streams | XRANGE | 30,000 entries | 160,000 | 160,000 | 160,000 | 150,000 | 140,000 |
| streams | XREVRANGE of all | 30 entries | 80,000 | 84,000 | 69,000 | 55,000 | 59,000 |
| streams | XREVRANGE of all | 30,000 entries | 34 | 62 | 58 | 79 | 41 |
| streams | XADD | 30 entries | 200,000 | 41,000 | 42,000 | 43,000 | 47,000 |
| streams | XADD | 30,000 entries | 300,000 | 120,000 | 110,000 | 79,000 | 87,000 |
| streams | XADD+XREADGROUP | 30 entries | 200,000 | 60,000 | 43,000 | 16,000 | 15,000 |
| streams | XADD+XREADGROUP | 30,000 entries | 190,000 | 76,000 | 67,000 | 26,000 | 23,000 |
| bits | GETBIT | bitmap of 300 B | 410,000 | 250,000 | 290,000 | 170,000 | 210,000 |
| bits | GETBIT | bitmap of 3 MB | 530,000 | 260,000 | 270,000 | 170,000 | 220,000 |
| bits | SETBIT | bitmap of 300 B | 370,000 | 83,000 | 70,000 | 89,000 | 55,000 |
| bits | SETBIT | bitmap of 3 MB | 400,000 | 140,000 | 100,000 | 120,000 | 120,000 |
| bits | BITFIELD | bitmap of 300 B | 350,000 | 79,000 | 54,000 | 82,000 | 68,000 |
| bits | BITFIELD | bitmap of 3 MB | 360,000 | 88,000 | 94,000 | 78,000 | 53,000 |
| bits | BITCOUNT | bitmap of 300 B | 670,000 | 330,000 | 280,000 | 370,000 | 310,000 |
| bits | BITCOUNT | bitmap of 3 MB | 8,100 | 1,100 | 1,300 | 1,400 | 970 |
| bits | BITOP of two | bitmap of 300 B | 300,000 | 67,000 | 60,000 | 53,000 | 49,000 |
| bits | BITOP of two | bitmap of 3 MB | 230 | 100 | 140 | 140 | 130 |
| HyperLogLog | PFADD | 150 counted | 400,000 | 25,000 | 67,000 | 72,000 | 65,000 |
| HyperLogLog | PFADD | 30,000 counted | 730,000 | 240,000 | 180,000 | 190,000 | 160,000 |
| HyperLogLog | PFCOUNT | 150 counted | 680,000 | 240,000 | 260,000 | 210,000 | 150,000 |
| HyperLogLog | PFCOUNT | 30,000 counted | 740,000 | 310,000 | 290,000 | 320,000 | 120,000 |
| HyperLogLog | PFCOUNT of two | 150 counted | 290,000 | 76,000 | 85,000 | 71,000 | 81,000 |
| HyperLogLog | PFCOUNT of two | 30,000 counted | 190,000 | 160,000 | 180,000 | 140,000 | 150,000 |
| HyperLogLog | PFMERGE of two | 150 counted | 38,000 | 21,000 | 15,000 | 21,000 | 17,000 |
| HyperLogLog | PFMERGE of two | 30,000 counted | 280,000 | 38,000 | 39,000 | 39,000 | 42,000 |
| geo | GEOADD | 40 places | 310,000 | 72,000 | 90,000 | 89,000 | 65,000 |
| geo | GEOADD | 30,000 places | 150,000 | 150,000 | 140,000 | 150,000 | 120,000 |
| geo | GEODIST | 40 places | 650,000 | 410,000 | 210,000 | 230,000 | 290,000 |
| geo | GEODIST | 30,000 places | 530,000 | 350,000 | 340,000 | 400,000 | 190,000 |
| geo | GEOSEARCH | 40 places | 370,000 | 150,000 | 180,000 | 120,000 | 110,000 |
| geo | GEOSEARCH | 30,000 places | 52,000 | 72,000 | 77,000 | 95,000 | 83,000 |
| geo | GEOSEARCHSTORE | 40 places | 110,000 | 29,000 | 25,000 | 24,000 | 23,000 |
| geo | GEOSEARCHSTORE | 30,000 places | 130 | 65 | 75 | 82 | 67 |
| blocking pops | RPUSH+BLPOP | messages of 100 B | 52,000 | 22,000 | 30,000 | 17,000 | 17,000 |
| blocking pops | RPUSH+BLPOP | messages of 100 KB | 8,800 | 1,500 | 1,200 | 910 | 940 |
| pub/sub | PUBLISH | messages of 100 B | 120,000 | 180,000 | 41,000 | 170,000 | 65,000 |
| pub/sub | PUBLISH | messages of 100 KB | 3,300 | 4,700 | 3,500 | 4,800 | 3,300 |
| across slots | MGET | 100 B | 39,000 | 32,000 | 23,000 | 52,000 | 31,000 |
| across slots | MGET | 100 KB | 6,300 | 2,000 | 4,000 | 2,700 | 1,800 |
| across slots | MSET | 100 B | 36,000 | 15,000 | 9,600 | 11,000 | 8,400 |
| across slots | MSET | 100 KB | 3,000 | 430 | 460 | 360 | 410 |

## Gaps that were narrowed

The builds before and after took three turns each under `valkey-benchmark`, through the gateway, on a crowded machine.

| case | cause | before, a second | after |
| --- | --- | ---: | ---: |
| `BITCOUNT` of 3 MB | A method value made a call of each word's load. That is why unrolling the loop had gained nothing | 370 to 450 | 900 to 1,030 |
| `PFMERGE` of dense sketches | It merged into a temporary sketch first, and compared registers singly. Eight now share a word | 3,300 to 4,400 | 7,500 to 17,000 |
| `PFCOUNT` of an unchanged dense sketch | A read cannot store its count. Counts are now remembered by a digest of the bytes | 23,000 to 28,000 | 34,000 to 51,000 |
| `BITOP` of 3 MB | The change set grew a dozen times. These ranges overlap, but CPU time fell from 72-108 ms to 61-65 | 23 to 38 | 38 to 45 |
| `SET` of 100 KB | The same change gained nothing here | 350 to 490 | 320 to 470 |

Two changes were not timed by themselves. Replies over 256 KiB take their buffers from the pool, and the go-redis adapter sends a pipeline's `PUBLISH`es to a gateway together.
Doing that for a cluster client put one channel's messages out of order, so there each still takes a round trip, as in the adapter for redis-py.

## The disk's limit for 100 KB

Three `dd`s, each overwriting a file in synced direct writes of 300 KB, made 775 MB a second together. That allows 2,600 values a second if each of three copies is written once,
1,300 with the store's copy, and 860 with the zeroes of a new log file. In one round of 400 ms just afterwards, on a new cluster, Tallow made 770 to 930 by its four routes.
Valkey made 11,000, or 1,190 with `appendfsync always`, for which it waits only at the primary. Another job was reading from the disk.
On tmpfs Tallow reaches only 1,100 to 1,700, and its profile is flat, so a quicker disk alone would not close the gap.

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
