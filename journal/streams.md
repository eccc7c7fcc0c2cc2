# Streams

BullMQ writes an event to a stream in nearly every script, and socket.io can run on one. A stream that nobody trims, or a group that nobody
acknowledges, grows without end, so neither its entries nor its pending lists could be held in memory as a sorted set is.

## Storage

Only the third design was built. The others were turned down after reading `data/records`, so they have no numbers.

| design | for | against |
| --- | --- | --- |
| A record for each entry and delivery, found by scans | A trim is one range deletion | Every scan leaves the core for a turn, even at a hot tail. Scans don't run backwards, and a pending list would be mostly tombstones. A primary could not tell from memory that a poll is empty |
| Trees of pages, laid out by each replica for itself, and exported as entries and sections | The layout is free to change | The meter must be the same everywhere, so it could only charge for the dearest layout. Each reader of snapshots needs new code |
| Trees of pages that are the logical content, stored as a hash's fields | Only point reads, through the cache. The meter charges what is written. Snapshots, digests, backups and `COPY` work as they are | A change to how pages split needs a feature level. Pages lie in hash order, so a trim writes a tombstone for each |

Pages have 2 KiB, since each `XADD` rewrites the last one. Branches hold no counts, or it would rewrite them too. A body is kept in the form of its reply, so a read copies it.

What went wrong:

- Reading ahead by a branch's children served only walks. Commands that look up 100,000 IDs in turn waited for the disk 1,900 to 5,200 times, where the test of costs allows 1,000.
  Pages are numbered as they are made, so reading ahead by number serves every command, and took the code out of the tree.
- `XADD` built its body before cutting it into pages: 28 MiB of heap under a limit of 1 MiB. The fields now go straight to pages.
- Freeing 2,400 pages was not a large change by count or bytes, and its commit took a modelled 4.4 ms in one turn. It is marked large from 512.
- A restore of single keys leaves a visible draft, in which some pages are missing. A trim of that would have failed on every replica. The state page now gets its name last.

On three nodes of 256 MiB, a stream of 2M entries of 200 bytes, all pending, was copied, backed up, restored and restarted. A sample of 10,000 entries and deliveries stayed equal, and no node passed 247 MiB.
Trimming it all at once was refused by the limit of 34 MiB on a call. Half of it at a time was not.

## Waiting

A pop is parked if its key is absent, which a header tells. `XREADGROUP` is parked if the cached pages show that its group is up to date, and is otherwise logged.
That is only sound if an empty read changes nothing, so it does not renew its consumer's seen time as in Valkey.

`XREAD` runs first and is parked afterwards, because `$` must come from a confirmed read. The gateway and the Go client find `$` themselves, so that it outlasts the primary.
With `$` replaced it is another command, which is why it takes no request ID.

The gateway gives each write an ID, and would have stored the reply of each empty poll. So `XREADGROUP` goes as a round of no length. At first that let it pass the commands pipelined ahead of it.

## Speed

Three nodes, a gateway and the load shared 12 cores. Valkey 9.1 had no replica, and synced each write. This is one run, with half a second for each rate. The one before it had rates up to 57% lower, Valkey's too.
Entries have 40 bytes, and ranges are from a stream of 500,000.

| | Valkey | node | gateway | Go client |
| --- | --- | --- | --- | --- |
| `XADD`, 64 callers, a second | 33,000 | 44,000 | 45,000 | 58,000 |
| the same with `MAXLEN ~ 1000` | 28,000 | 54,000 | 48,000 | 62,000 |
| 16 KiB each, 16 callers | 7,200 | 7,800 | 8,800 | 6,800 |
| `XRANGE` of 10, 64 callers | 56,000 | 81,000 | 69,000 | 90,000 |
| `XREADGROUP` of 1 | 30,000 | 36,000 | 26,000 | 37,000 |
| an empty `XREADGROUP` | 107,000 | 89,000 | 45,000 | 64,000 |
| `XRANGE` of 100,000, ms | 107 | 91 | 147 | 78 |
| `XREADGROUP` of 1,000 | 3.8 | 2.5 | 3.6 | 3.2 |
| `XACK` of 1,000 | 1.3 | 2.9 | 4.0 | 3.7 |
| `XTRIM` of 400,000 | 2.2 | 23 | 22 | 23 |
| from sending `XADD` to a waiting consumer's reply | 1.0 | 1.5 | 2.0 | 1.6 |

The worst gap is the long trim. It took 27 to 29 ms while it allocated a copy of each page. What is left is a read and a tombstone for each, which only pages in key order would spare.
Looking at a page's ends before searching it was meant for `XACK`, which took 3.3 to 4.2 ms before: that is within the noise.
