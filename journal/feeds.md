# Expiry events and change feeds

Studios could not react to an expiry, or keep a warehouse up to date. A subscription to keyspace events was accepted, and stayed silent. [The manual](../docs/events.md) has what was built, and `internal/proto/feed/doc.go` its rules.

## Where changes come from

| option | outcome |
| --- | --- |
| The log, as archives read it | It has retries, failed `SET NX`, votes and script texts, but no results or expiries |
| An `XADD` with each update | An earlier trial took the hot board from 86,000 updates a second to 23,000 |
| **An outbox in each partition, filled as entries are applied** | Chosen. It is part of the Tx, so votes, withdrawn pops and retries needed no code |

A first plan had a store record for each entry. Replicas cut bundles differently, so a record for each bundle would have made their digests differ. The outbox is therefore a series of bytes, and records are only its encoding. Offsets also serve as the streams' marks.

Marks were to be a hash beside the stream. `FLUSHALL` would have deleted them, and a restore brought back stale ones, so they are in the partition's state.
A reader behind the trim was to get an error. Turning the last trimmed record into a gap needs no change to any read, and serves groups too.

Streams hold records packed, and a read makes their fields, so three replicas don't each render JSON. `Stream.Append` skips the walk down the tree, which took 3% of all nodes' samples in a profile of score updates. It reads under a quarter of the pages; its gain in time was not measured alone.

## Expiries

Replicas sweep at different times. If only the primary's sweep told of an expiry, a failover or an overwrite would lose it. So a followed key stays until a logged write names it, and the primary logs a command that does nothing else, every 50 ms.
A hash whose fields all expire first may already be gone at one replica, so it is not told.

With three nodes, 64 partitions and one subscriber at a gateway, on a busy machine, one run each:

| | median | p99 | worst, ms |
| --- | --- | --- | --- |
| 1,000 expiries a second | 31 | 56 | 81 |
| The same, with a node killed | 31 | 59 | 100 |
| 100,000 at one instant | 1,471 | 2,636 | 2,644 |

Each was heard once. The last row may be the limit of its subscriber, which was in Python.

## Cursors of a lost history

A reader's cursor can be dated after the gap that ended its history, since a replaced source goes on serving until it hears.

| option | outcome |
| --- | --- |
| Put the generation above the time in an ID | Every read would be right with no more code. But an ID would no longer be a time, which readers use for ranges and lags |
| Refuse a cursor that names no record | The manual's reader would crash, and so would one that asks between a restore and its gap |
| **Put the generation above the count, and send a cursor that matches no record back to a gap** | Chosen. The count leaps by 10¹⁴, so its last digits still rise by one, and it fits in a JavaScript number up to generation 90 |

The generation alone proved too little, since a restore does not raise it. So [a restore raises the number too](bugs/cursor-across-a-restore.md), and it counts toward those 90.

A reader that has caught up costs one comparison, and any other one more descent of the tree, and only in a stream that has been reset.

## Giving way

| what runs short | options | chosen |
| --- | --- | --- |
| A call's memory | Charge the records to the call, which would make a feed refuse writes; or give them an allowance of their own | An allowance as large as the call's. Past it, only the feeds that lose a record get a gap, and only the channels that lose an event are closed |
| A disk | Let deliveries use the space that is kept for deleting, which moves the outboxes of healthy nodes onto the full one; or give records up | Give them up, the largest holding first, but only if that makes room. A disk that another program has filled costs no timer |
| The marks of 1,024 streams | Keep them outside the partition's state, which is a new format; or have fewer | A gap goes only to the shards that have the partition's keys. With 4,096 partitions that is a sixteenth of the marks |

Freed space shows only after a compaction. A first version went on giving up records until then, and kept 527 of 21,000 timers that had filled three disks of 450 MiB. Counting what is being freed as room kept 6,664. But done for streams too, it had 23% of a flood of overwrites refused, and not 1%. So only outboxes wait for it.

## Cost

`scripts/feed.sh`, and `FEED=0` in turn: five nodes of three cores on a quiet machine, a board of a million, and no reader.

| three runs | no feed | a feed on the board | ratio of medians |
| --- | --- | --- | --- |
| The finale's highest rate at a p99 of 10 ms | 71,875, 54,687, 71,875 | 62,500, 60,937, 65,625 | 87% |
| Score updates alone, a second | 240,542, 224,471, 228,182 | 174,359, 189,686, 176,395 | 77% |

The search's trials last 1.5 s, and its ranges overlap, so the first ratio is rough. The feed stayed within 0.1 s, and had no gap.
In a profile, capture took 2.4% of all nodes' samples, and the stream 5%. The stream's replicas may share nodes with the board's, and placement does not yet keep them apart.

The fixes of level 7 cost nothing that a very busy machine could show. These are three alternate runs of one pipelined client at a gateway, with a feed of every key:

| a second | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| `ZINCRBY` | 407 (in a stall), 16,358, 14,388 | 10,531, 15,313, 14,727 |
| `SET` of 100 KB | 254, 259, 182 | 296, 199, 210 |
| `MSET` of two slots under a kept ID | 153, 168, 174 | 235, 198, 215 |

## What went wrong

- A restore refused every cluster with a feed, whose stream comes back at once after `FLUSHALL`. Its count now leaves streams out.
- A first test found [a switch that lost timers](bugs/feed-lost-in-a-switch.md), [scratch keys in feeds](bugs/scratch-keys-in-feeds.md), [expiries that were never told](bugs/reap-over-the-limit.md) and [four faults of streams](bugs/feeds-streams.md).
- The sweep treated a key that awaits reaping like a locked one, and so started each step from the same old place.
