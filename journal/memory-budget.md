# Keeping a node within its memory

## The problem

`--memory` must bound the whole process while it holds ten times as much on disk. The first design gave fixed shares to the store (60%)
and to clients (10%), and set Go's memory limit to cover the rest. It had never been measured on real processes.

The first run loaded 1 KB matches into three nodes of 256 MiB. They peaked at 412 to 512 MiB. One spent 2,663 s of CPU where the others
spent 220, and the load had not finished after ten minutes. Unless they say otherwise, figures here are from a machine that other work kept overloaded;
[The runs for sizing](sizing-runs.md) have the method and the results.

## Where the memory was

I expected the cache's accounting to be wrong. It was right, and the excess was all elsewhere.

| found in | what | size | remedy |
| --- | --- | --- | --- |
| `smaps` | glibc's arenas. Pebble's block cache uses `malloc`, goroutines change threads, and each thread's arena kept its own free blocks | 190 MiB for a cache of 38 | One arena (`91c9fb3`) |
| `smaps` | The executable | 32 MiB | Counted |
| Heap profile | Entries read back from the log: a chunk for every partition that was behind, with no bound on the sum | 38 MB | Rationed (`replica/backlog.go`) |
| Heap profile | Unsynced entries and the log's buffers | 40 MB | Measured, as below |

The node with twelve times the CPU was not profiled. Its heap stood above Go's limit, where the collector runs without pause.

## Fixed shares, or measuring

Shares that are safe when every part is full at once would leave the cache a small fraction of the budget, and each new feature would need
its own account. Instead (`04cf570`) the node reads the live heap after each collection, subtracts the cache, and gives the cache what is left
of the heap's limit after room for garbage, which was then 30% and is now less for a large heap. The limit itself is always kept above the live heap: a node that cannot fit passes its budget
and goes on serving.

| loading at 256 MiB | peak |
| --- | --- |
| Fixed shares, to 2.7 GB of 1 KB values | 412 to 512 MiB |
| And one arena, to 0.4 GB of 4 KB values | 250 to 306 MiB |
| And measuring and rationing, to 0.4 GB of 1 KB values | 244 to 245 MiB |

Measuring is late by one collection, so what can grow faster than that still has a bound of its own: sorted sets are charged before they are
built, the views of one set share an allowance, and `COPY`, `LINSERT` and `LREM` are refused on values too large to rewrite. The last matters
beyond the budget, since an entry that exhausts memory would do so on all three replicas, and again at each replay.

## Large values

With all values in the tree, 2.7 GB of matches cost 22 GB of writes. Pebble can keep large values in blob files instead.

| values | layout | data | written, with the log | folder |
| --- | --- | --- | --- | --- |
| 1 KB | In the tree | 2.7 GB | 23.6 GB | 3.0 GB |
| 4 KB | Blob files, rewritten beyond a depth of 100, 20% garbage allowed (`91c9fb3`) | 10.4 GB | 33.8 GB | 14.3 GB |
| 4 KB | Depth 1,000, 10% garbage (`05d5250`) | 15.2 GB | 35.3 GB | 15.7 GB |

The first row also had a much smaller memtable, so it overstates the gain. The second row's excess was not deleted data: a compaction that
rewrites part of a blob file leaves the rest in place. Only values of 3 KiB or more are kept apart. Smaller ones stay in key order, because
the ten latest matches of a list then share a read or two, where blobs would take ten.

Two surprises came with this. Pebble's disk figure omits the blob files that it found on opening, and showed 0.2 GB for 15. And clearing a
span read every value in it, which was free while values lay beside their keys.

## Cold reads

The first game run on a cold node never recovered: 200,000 operations made 6.4 million loads, and memory reached 129% of the budget.
Every tick prepared each held request anew, which added another waiter to its load. A waiting call now costs one map look-up (`158487b`).
The same command then ran cleanly, though on a less busy machine; a test pins the count of loads.

Its profile then showed 21% of the node's CPU in the block cache's eviction, which walks a shard to find a cold block. Pebble had chosen four
shards of 52 MiB. With shards of 4 MiB (`0b0d496`) that fell to 3.4%, and the p99 of a cold history from 46 to 32 ms, which is within this
machine's noise. The constructor is not exported, so it is linked by name; an upgrade that removes it fails at link time.

## Cold reads on quiet cores

With ten times more data than memory (270,000 players with 20 KB of matches, on three nodes of 512 MiB), the aim is a p99 of 5 ms for score updates and 10 ms for cold reads.
These are all the runs, in order. The disk was always shared with other benchmarks.

| state | score p99, ms | cold history p99, ms |
| --- | --- | --- |
| Just after the load, with other programs on the cores | 5.2, 8.3, 10.4, 16.9 | 7.8, 13.3, 15.9, 29.2 |
| Compacted, with other programs on the cores | 10.6, 12.0, 10.0 | 12.3, 17.8, 14.1 |
| There, with no cold logins | 5.9 | |
| Cores of its own; a history's blocks read in turn | 6.3, 2.5, 6.1 | 11.0, 6.2, 9.4 |
| And read together (`f9bfd73`) | 4.4, 4.0 | 7.5, 7.3 |

Reading together took the median history from 2.3 to 2.1 ms. The tails differ by less than the noise, so the last row shows that the aim can be met, not that this change met it.

A cold read costs about 30 µs of CPU: a quarter for the block, a quarter for opening a table in each sublevel, and most of the rest for the hand-over to a loader and back.
Filling the cache by a scan after a restart would be far cheaper for each key, and was not built, because it helps only when all the data fits.

## Space on an idle node

Pebble compacts in step with writes. After nine tenths of 131 MB of lists had been deleted, trimmed or expired, an idle node still held 133 MB
25 s later. Now the store compacts everything, in 64 steps, once a quarter of its data has gone.

The first version looked at the amount of data only after each flush, and its test failed now and then on a busy disk. Deletions made while
a slow flush ran counted as gone, though Pebble did not have them yet, so the compaction freed nothing and no other followed. Data that came and
went between two flushes was never counted at all. Now every change is counted, and the decision is made before the flush that carries the deletions.
The test for that found a second cause. Pebble would not rewrite a blob file under a second old, and on an idle node it never looked again. There is no least age now.

## Growing the board

An insertion's time is mostly cache misses, and about 30% of it went on fetching every name again when leaves were rebalanced. Reusing the
leaves' hints took 2.5 million insertions from 7.8 to 6.4 s of CPU, and prefetching in `ZADD` to 5.9 s (one run each).

## Large commands on small nodes

Eight pops of 25 MiB at once, under request IDs, on nodes of 192 MiB. Each row adds to the one before, and is one run on a busy machine.

| change | the three nodes' peaks, MiB |
| --- | --- |
| None | 322 to 427 |
| The growth permit lasts until Pebble has flushed the batch; a large allocation collects first if it would pass the limit; a twentieth of the budget is left for overshoot | 210 to 262 |
| A reply is stored in parts of 1 MiB | 195 to 206 |
| The heap's limit rises only for live data that lasts 2 s | 194 to 197 |
| A pop's reply is allocated once | 177 to 197 |
| The reply's parts go to Pebble ahead of the batch, one by one | 175 to 181, in two runs |

I had blamed the garbage of growing buffers. The collector's trace showed 136 MiB of live data instead, during each flush: Pebble holds a value three more times while it writes a blob.

Parts that go ahead can outlive a crash without their entry. The table used to take its newest key for its newest record, which would have made that replica age its IDs differently. It now counts only pages.

With 2 GiB, a full cache and a full board, four pops that each built 128 MiB took a node to 2,058 MiB while only 32 MiB were left for overshoot, and to 1,932 with 96.

A block of a million `INCR`s took a node to 1,029 MiB, since 8 bytes of payload become 184 when decoded. The clients' budget is now charged for the decoded size, and refuses it.

What is left is one element of tens of MiB, which the connection, the log, the links and Pebble each hold whole. Refusing those on small nodes would break programs that release 0.1 served, so that was not done.

## Prior work

Pebble v2.1.7's source was read for value separation, its metrics and its cache's shards. The allocator settings are glibc's `mallopt`.

## Which long read to give up

When the views of one sorted set passed their shared cap, the largest was ended. The test with 50 stalled readers then failed now and then: a reader that will never read
first fills its socket, so it is further on and smaller than a real one. Ending the oldest view instead still failed 1 run in 40. Ending the one stalled longest, and giving four times the
room while none is stalled, passed 120 of 120. The old rule had also passed 40 of 40 in that harness, so a unit test now forces the case.

## The shares

| part | share | at 2 GiB |
| --- | --- | --- |
| The program | 32 MiB | 32 MiB |
| Pebble's block cache and memtables, with the allocator's gaps | 15% | 299 MiB |
| What is allocated during a garbage collection | 5%, and 96 MiB at most | 96 MiB |
| Room for garbage | 15% of the rest and 64 MiB, or 30% if that is less | 307 MiB |
| Live data: all that follows | what is left | 1,314 MiB |
| Changes on their way to Pebble | up to 4%, and 128 MiB at most | 90 MiB |
| Index of request IDs | up to 4%, and 64 MiB at most | 64 MiB |
| Log entries not yet applied, and as much again for reading them back | 3% up to 340 MiB, 6% at 512 MiB, and 64 MiB at most | 64 MiB |
| Clients' buffers | up to 10% | 205 MiB |
| One large command, for which the cache gives way | up to 12% | 256 MiB |
| Replicas, connections, the log's index and buffers, snapshots | what they need | |
| Cached records and large sorted sets | what is left, up to 50 to 57% | 1,041 MiB |

After each garbage collection the node measures its live data and resizes the cache. `tallow_cache_limit_bytes` shows the result.
Garbage may grow as large as the live data, in which sorted sets count for a tenth. Large sorted sets keep their room whatever else is in use, and a node that is left with too little passes its budget rather than stop.

Long commands take turns, and stay within the budget: eight pops of 25 MiB at once took nodes of 192 MiB to 181.
The exception is a list's element or a hash's value of more than about a thirtieth of `--memory`, which is held whole several times. For five to ten minutes after it meets one of 2 MiB or more, a node keeps six times its size free, out of the cache.
Writes of four elements of 31 MiB at once then took nodes of 512 MiB to between 330 and 515 MiB, and once to 685, and reads to 265.
