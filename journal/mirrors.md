# Mirrors of hashes, sets and lists that are scanned often

The code and the manual now call a mirror a scan cache.

## The problem

A large hash, set or list is a record for each element in Pebble, and a walk or a random pick is a scan. [Timing](wide-timing.md) showed scans at 5 to 8 times Valkey's CPU.
Pipelines that the table lacked showed worse: a scan steps over every deleted record that no compaction has removed, so its cost follows the churn and not the size.

One connection through the gateway, beside one Valkey process, on 3 shared cores. Single runs:

| pipeline | Valkey | before | with mirrors, two runs |
| --- | ---: | ---: | ---: |
| 100,000 `SADD` and `SPOP` on a set of 300 | 0.2 s | 10.7 s | 1.0 and 1.6 s |
| 200 `SMEMBERS` of it afterwards | 5 ms | 227 ms | 8 and 8 ms |
| 200 `HGETALL` of 1,000 fields, after 200,000 were replaced | 26 ms | 921 ms | 69 and 79 ms |
| `SPOP` until a set of 200,000 is empty | 0.5 s | 5.5 s | 1.6 and 2.5 s |
| 200 `SRANDMEMBER` of a set cut from 200,000 to 10 | 0.5 ms | 1,533 ms | 100 and 82 ms |

What is left of the last row is the first few scans.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Pack a collection again when it shrinks | Cures the last row alone |
| Compact a span when a scan meets many deletions | Most of them are still in layers and memtables, and it adds disk writes to the busiest keys |
| Keep every large collection in memory, like sorted sets | Most are cold histories, and data may be ten times the memory |
| Build a copy off the core, from a snapshot | Needs a journal of the changes made meanwhile, and does nothing within one long command |
| A mirror that scans earn, filled in steps on the core | Chosen |

A mirror is the collection's records in sorted blocks of 768 bytes. It sits beneath the commands, so no result can depend on it. Each scan of Pebble is credited with what it passed, and
filling spends only the credit beyond one whole walk. So a single `HGETALL` builds nothing, and a mirror that is evicted and rebuilt again and again costs about as much as the scans do.
While it fills, writes before its edge are applied to it and the others are ignored.

A streamed reply shares the blocks, which are then copied before a change. When open replies hold too many, further ones read Pebble as before.

## The price

Mirrors take up to a quarter of the cache from records, and each write to a mirrored collection also changes a block. That was not timed alone.
Keys are not mirrored, so `SCAN` over a partition where many were just deleted still steps over them: 19 ms for `KEYS` after 300,000.
