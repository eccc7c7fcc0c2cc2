# Commands that pause

## The problem

A command ran to its end on the node's one core, and a turn was charged by the length of its requests. So 30 bytes could stop three nodes: `SPOP` of 500,000 members
kept other keys waiting for 4 s even after its algorithm was mended, and any scan or cache miss read Pebble on the core.

## The design

A call runs on a pooled `iter.Pull` coroutine, and handlers stay straight-line code. The store counts steps, reads the clock every 64, and hands the core back after 0.25 ms.
A read of Pebble, a long sort and the copying of a growing buffer go to another goroutine while the call waits. Cancelling a call is a panic where it paused.

The replica keeps an unfinished call outside its queues, which is all that "deadlines spare it" takes. It holds new requests, and tells its backups of the commit at once.
A paused read is cancelled when its epoch ends: it would otherwise be confirmed by the next epoch's entries.

A partition may use as much of a turn as it leaves to the others. All calls that have outlasted a slice share one slice a turn, so ten of them delay a score update no more than one.

## Always on the coroutine, or only when needed

Both were built. `6affa2c` runs every call on its coroutine. `55b910a` first tries a short call on the core's own stack, and if it would have to pause, rolls it back and starts again.
I had guessed 0.1 µs for the two switches and the two readings of the clock. Medians of three, in ns through the engine, with the builds running side by side on a very busy machine:

| | score update | `SET` | `GET` |
| --- | --- | --- | --- |
| Before | 6,877 | 912 | 352 |
| Always on the coroutine | 7,741 | 1,415 | 775 |

| a second series | score update | `SET` | `GET` |
| --- | --- | --- | --- |
| Before | 6,639 | 964 | 325 |
| Always on the coroutine, with the meter | 7,331 | 1,223 | 798 |
| Tried first | 6,991 | 936 | 421 |

Trying first won. Its price is a rule: whatever cannot be taken back, such as opening a snapshot or starting a job, must first call `LeaveTry`.

A profile then put 0.18 µs of a score update in the clock. So a call that ends within 64 steps is now charged by its steps (`7b30cea`). A third series could not tell that gain from its noise:
7,440 ns before all this work, and 7,920 after. Nothing allocates. The later builds also have other changes to the store, so the remaining 0.1 µs of a `GET` and 5% of a score update are an upper bound, and not yet explained in full.

## What else held the core

Pausing the handlers was the smaller part.

| what | cure |
| --- | --- |
| The commit copied every change into the shared layer | A large change set is sorted off the core and becomes a layer itself. Its records leave the cache beforehand, with pauses |
| That layer made the store congested, which stops every partition's writes | It counts towards its call's memory instead |
| Growing a 60 MB buffer | The copy is a job |
| `Prepare` looked at every key, and loaded every board of a block at once | It takes 256 keys and one big board |
| A rollback | It pauses too. Only a cancelled call drops the partition's trees |
| A streamed reply read Pebble behind a read-ahead | Each piece is loaded before it is made |

[The earlier entry](private-transactions.md) rejected a layer of its own, because cutting the open layer would save the entry's request ID with the previous position. The cure is to cut before the ID is recorded.

One mistake deadlocked: a running call waited for a rank index, whose loader waits for the partition to be idle. The twin test found it once it paused at every step.

## Results

Each command at its most costly, on 100,000 cold elements, without the garbage collector: the longest turn took 0.29 ms for the median command, and 3.7 ms at most. The longest belong to requests of 100,000 arguments or more.

The finale at 30,000 operations a second on a board of a million, on three nodes and six cores. Another client kept filling sets of 500,000 on other partitions, sorting them and popping half.
These are single runs of 15 s on a machine so busy that the quiet run is poor too, so only the first row differs for sure.

| | score p99, ms | longest gap, ms |
| --- | --- | --- |
| Before, with the long commands | 1,720 | 1,226 |
| After, with them | 45 | 37 |
| After, without them | 38 | 63 |

## The turns that were left

The cost test failed on a busy machine, at 4.4 ms of 4 for `UNLINK` of 100,000 keys. Every step of that command paused, so I expected a map's growth. It was the list of the command's keys,
made afresh in `Prepare` and twice more as it ran. Keys are now found by position. Widening the test to all that the core does for a call then showed more:

| what | cure |
| --- | --- |
| Decoding, and hashing for the request ID | Above 4,096 arguments or 1 MiB, another goroutine does both. Decoding in steps on the core would still have had to allocate 24 MB at once |
| Forecasts and estimates at admission | They look at 256 commands or keys, and take the rest to be alike |
| A union of 100,000 operands, 15 ms | Its lists are built in steps |
| An element or a stored reply of 30 MB | Copied in pieces. A packed value gets the element's start, which spreads it, and the element then replaces that |
| A commit of up to 4 MiB, 3.9 ms | From 1 MiB it becomes a layer of its own |

The test itself took six minutes. Four tenths of its processor time was one compaction, repeated in each of 340 copies of a store that stood a single flush below Pebble's threshold.
With that settled, and the cold reads below, it takes 60 to 90 s for a fifth more rows. Beside ten processes that copied memory on its ten cores it took 125 s, and the longest turn of any row was 1.7 ms.

## Cold items

A running call read each cold member in a trip of its own, and a trip costs a turn. Loading all of a call ahead does not work, since the cache may be smaller than the call and lose the start again.
Asking before each batch whether it is in memory would look every warm member up twice. So a loop only counts its waits, and after one it loads its next items together (`values.Tx.Ahead`).

| on ten quiet cores, one run each | before | after | warm |
| --- | --- | --- | --- |
| `SADD` of 12,000 cold members | 2.06 s | 0.04 s | 0.01 s |
| `ZINTERSTORE` of 12,000 with a cold set | 2.34 s | 0.08 s | 0.02 s |
| `SRANDMEMBER` of 20,000 from 3 million | 6.26 s | 0.93 s | |

The outage that raised this had shown as healthy, because the map cannot tell a primary that is replaying from one that serves. Primaries now time their own stalls.

## The cost of a small call

A score update's profile has two thirds of its time in the tree's cache misses, and the rest is flat: beside the look-ups in hash tables, no function of the engine has over 5%. So there were only small things to cut, and they were measured together.
`Preview` takes a glimpse of a payload in place of a decoding, and `Prepare` makes no hint for a key that is wholly in memory. A live board reads the clock once in 64 writes, and a slot's checksum takes four bytes a step.
A packed set finds a place by halves. `ZADD` allocated 1 KB for prefetching, even for one member.

Medians in ns, with the builds running side by side on ten cores of a busy machine. Each range spans 15% or more, so only `ZADD` differs for sure.

| five runs of `BenchmarkHotWrites` | primary, before | after | backup, before | after |
| --- | --- | --- | --- | --- |
| `SET` | 4,463 | 3,888 | 4,121 | 3,763 |
| `INCR` | 4,277 | 4,164 | 3,163 | 3,246 |
| `HSET` | 4,967 | 4,707 | 4,138 | 3,714 |
| `SADD` | 4,252 | 3,511 | 3,242 | 2,846 |
| `ZADD` | 6,814 | 4,540 | 5,906 | 3,169 |
| `LPUSH` | 5,371 | 5,634 | 4,312 | 4,221 |

| seven runs | before calls could pause (`983c296`) | before these cuts | after |
| --- | --- | --- | --- |
| Score update | 8,305 | 8,823 | 8,706 |
| The same, in a second series | 8,315 | | 8,177 |
| `SET` | 1,050 | 1,199 | 1,077 |
| `GET` | 390 | 528 | 422 |
| `HGETALL` | 863 | 1,086 | 1,027 |

A lone score update waits for its request ID's slot, and then for its member's. `f13b01a` fetched the two together. It took 8,176 ns against 8,177, and was taken out.

## Pops and random keys

A large `SPOP` first chose its path by the option that tests lower to force streaming. The twin test caught that at once: the two paths pick different members, so unlike a union's, this choice is part of the outcome.

A fair `RANDOMKEY` among few live keys needs an index of them, and any bounded search could wrongly say that there is none. So the search stays, but runs on a snapshot after the call has ended, as a streamed reply does.

## What a very long request still costs others

A very long request still delays the node's other clients, since it passes whole through the connection's loop, the shared log and the links to the backups.
With three nodes on ten cores and their data on tmpfs, writes to another partition waited this long:

| beside | longest wait |
| --- | --- |
| A `SET` or `RPUSH` of 31 MiB | 320 to 410 ms |
| An `SADD` of a million members | 93 to 317 ms |
| A read or pop of 31 MiB | 3 to 17 ms |
| An `SPOP` of 1.5 million members, whose reply has 60 MB | 4 ms |
