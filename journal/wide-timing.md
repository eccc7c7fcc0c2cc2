# Timing every command family

The finale exercises four commands. `scripts/timing` runs 96 rows, small and large, through go-redis, the Go client and the gateway, beside default Valkey.
[Another page](timing-runs.md) has the method and the table. The machine was shared, so the systems take turns within each row, and gaps under 1.5× are ties.

| share of Valkey's rate | median, go-redis | Go client | gateway | median CPU ratio | worst, go-redis |
| --- | ---: | ---: | ---: | ---: | --- |
| After the first pass: 91 rows, 9 cores, on disk, at a load of 20 to 55 | 0.35 | 0.37 | 0.31 | 3.9 | 0.07, `SADD+SREM` of 20,000 members |
| Before the second pass (30bf45b), 3 cores | 0.64 | 0.62 | 0.43 | 2.0 | 0.06, `LINSERT+LREM` of 20,000 elements |
| After it (ef0265f), 3 cores | 0.70 | 0.74 | 0.47 | 1.8 | 0.21, `SET` of 100 KB |
| Before, 8 cores | 0.59 | 0.40 | 0.39 | 1.8 | 0.07, `LINSERT+LREM` of 20,000 elements |
| After (73e223f), 8 cores | 0.60 | 0.44 | 0.38 | 1.7 | 0.18, `SET` of 100 KB |

The first line is not comparable with the others: the request path and the store became cheaper after it, and the later runs were on tmpfs.
The second pass aimed at the worst rows, and moved the median by no more than the noise. The load average was 15 to 30 for the runs on 3 cores and 35 to 70 for those on 8, which the manual shows.
Why the Go client trails go-redis on 8 cores and not on 3 was not traced. Its 48 callers share one connection to each node, and its writes carry request IDs.

## First pass

Rates moved by 3× between runs then, so rows were ranked by the CPU time of all of a system's processes for one command, as a ratio to Valkey's.

| row | ratio before | after | cause, and the change |
| --- | ---: | ---: | --- |
| `SETRANGE`, 100 KB | 156 | 6.2 | The whole string was copied five times and written to Pebble. A long string is now cut into 4 KiB chunks when it is first changed in part |
| `APPEND`, 100 KB | 100 | 5.5 | The same |
| `EXPIRE`, 100 KB | 81 | 4.6 | The header shared a record with the value. A change to the header alone now cuts it too |
| `SUNIONSTORE`, 20,000 | 32 | 12 | Each member was looked up in Pebble, on the core, in a generation that the same entry had just made |
| `SINTERCARD`, 20,000 | 28 | 2.8 | A lookup for each member, on disk if cold. Both sets are in one order, so they are now read in step |
| `MGET`, 4 × 100 KB | 18 | 9.2 | A fresh buffer for each reply, grown in steps. Now sized once and recycled, in the gateway too |

Chunking every long string at `SET` was not built. It would turn one cold read into 25, for values that are mostly read and written whole.

## Second pass

Shares of Valkey's rate through go-redis, on 3 cores:

| row | before | after | change |
| --- | ---: | ---: | --- |
| `LINSERT+LREM`, 20,000 elements | 0.06 | 0.40 | [Exceptions in the header](list-exceptions.md), and a mirror |
| `LPOS`, 20,000 elements | 0.13 | 0.89 | [Mirrors](mirrors.md) |
| `SINTERCARD`, 20,000 members | 0.13 | 0.40 | Mirrors |
| `SADD+SPOP`, 300 members | 0.15 | 0.41 | Mirrors |
| `SRANDMEMBER`, 20,000 members | 0.36 | 0.92 | Mirrors |
| `LRANGE` of all, 20,000 elements | 0.30 | 0.85 | Mirrors |
| `SUNIONSTORE`, 20,000 members | 0.23 | 0.46 | Elements are copied into slabs, and not looked for in the cache |
| `ZRANGESTORE` of all, 20,000 scores | 0.41 | 0.66 | The result is built from the leaves up |
| `SET`, 100 KB | 0.19 | 0.21 | None. The profile is flat: copies, page faults, and the log and Pebble on three nodes |

The table had missed the worst cases, since its rows last 200 ms, keep their data as it was, and spread over many keys. Thirty long pipelines on one connection through the gateway,
beside one Valkey process, found them. Single runs, as multiples of Valkey's time:

| pipeline | before | after | cause, and the change |
| --- | ---: | ---: | --- |
| Picks and walks after many deletions | 12 to 3,300 | 1.4 to 130 | [Mirrors](mirrors.md) |
| `ZINCRBY` and `ZREVRANK` in turn, on one board | 152 | 6 | Each write waited for the read before it. See below |
| `KEYS` over 320,000 keys | 67 | 14 and 18 | A round trip for each partition. `SCAN` now asks as many at once as its `COUNT` needs |
| `GET` and `SET` in turn, on one key | 230 | 220 | Left as it is. See below |
| `SET` of 1 MB and 30 MB | 13 to 15 | 10 to 16 | Left. Two fifths of the time was faults on fresh pages |
| `DBSIZE` | 5 ms each | 7 ms | Left. It is a confirmed read of each partition |

Single commands on 20,000 and 200,000 elements (`timing sizes`) showed nothing superlinear. `LPOP` of 100,000 went from 71 to 26 ms, once it was one scan.

## Reads between writes

A stream may have to send a read again, and that must not see a later write. So the write waited. Now a read that is queued before a write gets a request ID, and a second attempt gets the stored reply.
That is done only for reads whose reply is a few bytes. A stored `GET` could cost each replica 32 MiB for ten minutes, and failing the read after a lost reply would turn a failover into an error.

## The gateway was not the bottleneck

`valkey-benchmark --cluster` gives each pipeline one hash tag, so 16 commands share a partition's messages and log record. Through the gateway, random keys spread over 4,096 partitions and carry request IDs.
With pipelined `SET` the gateway takes 22% of all CPU. With `GET` it takes 58%, and a third of that is writing to sockets.
Letting replies wait up to 1 ms for the rest of their pipeline (commit 0b2c289) was tried and removed: 236 to 248 writes for 1,000 `SET` against 240 to 247, and the same CPU time.

## What is left

- A small write costs 12 to 18 µs over three nodes, against Valkey's 5. A command of many members costs 2 to 5 times Valkey's time, of which a fifth is cache misses in the index that prefetching could hide.
- `SORT`, unions and `ZRANGESTORE` stay capped at 2²⁰ elements. They run in one piece, so a higher cap needs commands that run in steps.
- In the first pass, with four clusters loading at once on the saturated machine, one load got `UNKNOWN`, which a node gives after 8 s without a commit. It has not recurred, and its cause was not established.

## Small hashes in the order of insertion

Replicas may pack a hash differently, and a snapshot is repacked on arrival, so "packed means insertion order" would let them diverge. An ordinal in each field's record would cost every large hash.
Instead being ordered is a flag of the key, with fixed limits, that snapshots and digests carry. The differential test now compares that order with Valkey's.
