# Request IDs from any library, and IDs that last a month

**Problem.** A trial of seven more client libraries showed that `ONCE` is hard to use without an adapter. It wraps a command, so a library's typed calls can't carry it, and GLIDE routes it by the ID and refuses the block with `CrossSlot`.
And a purchase needs another kind of ID. A store's receipt has no date in it, may be kilobytes long, and comes again weeks later.

## The command

| option | verdict |
| --- | --- |
| Queue `ONCEKEY`, and add nothing to `EXEC`'s reply, as `IFUNCHANGED` does | Typed transactions pair each queued command with one element of that reply, so they would fail or shift every result |
| Set an ID on the connection for the next block | Multiplexed clients share a connection, and cluster clients need a key to pick one |
| An ordinary first command that replies `OK` | Chosen |

`Parse` turns `ONCEKEY key id` into `ONCE id ONCEKEY key`, and `KEEP` into the ID's text, `keep-<seconds>-<name>`. So connections, gateways, the coordinator and the adapters needed no change.
The seconds are no part of the digest or the fingerprint, so a studio can change its `KEEP` without making old receipts new. A name of over 100 bytes is replaced by its SHA-256, and the log never holds the receipt.

## Where a kept ID lies

A [dated ID](request-ids.md) is found by its date, through an index in memory. A kept one has no date, and a month of them would not fit that index.

| option | verdict |
| --- | --- |
| A hidden key with an expiry | Gets moves and backups for nothing. But every walk, count, flush and export would have to hide it, and `FLUSHALL` must not forget it |
| A record by digest, and a list by expiry | One seek for a look-up. But two writes, and a sweep that reads the disk and deletes one record at a time |
| Records in buckets by expiry | Chosen. One write, and a bucket is deleted as one range. A look-up seeks in each bucket |

A bucket's width is the power of two just below the `KEEP`, so one `KEEP` has three buckets at most, and a record's space is freed within as long again. The record has its exact expiry, so outcomes don't depend on buckets.
A bucket that has been dropped is never used again, even if the time goes back, because replicas delete it at different moments.

A `KEEP` below `--id-retention` counts as that, or [Tallow's own retries would run](bugs/short-keep.md).

A reply may have 64 KiB, since it is read on the core. A longer one refuses the whole block, as for any reply that is too large to store. Storing `DROPPED` instead would lose a pop's data on a retry.

## Cost

`valkey-benchmark -c 50 -P 16`, with 200,000 fresh IDs on one key through a gateway, alternately, on eight crowded cores. CPU is the sum over three nodes.

| ID | writes a second | CPU for each, in µs |
| --- | --- | --- |
| Dated | 121,000, 96,000, 123,000 | 18, 24, 23 |
| Kept | 31,000, 30,000, 24,000 | 117, 142, 175 |

The later dated runs had 200,000 and 400,000 kept IDs beside them. A dated ID never looks at the buckets.
The seeks and their trip to a loader goroutine are the likely cost of a kept one; that was not profiled. A point read with Pebble's filters is the next thing to try.
