# Following a live Valkey

**Problem.** An import read keys at different moments, so it failed on a board that was being written to. Moving in meant stopping the game for the whole copy and comparison.

## Getting the writes

| option | outcome |
| --- | --- |
| Keyspace notifications, and copy each changed key again | A hot board never settles, and notifications are lost with the connection |
| `MONITOR` | It has no offset, so nothing says which writes a copy already has |
| Be a replica: `PSYNC`, a snapshot, then commands | Chosen |

No library for RDB was to be had, so `importer/rdb` reads the encodings of Redis 7 and later. It passes on one element at a time.

The link writes to temporary files, and the loader reads those, so a slow load does not fill the source's output buffer. That was not enough: a saturated Valkey took 150 s
to send its snapshot, and hung up by itself. The import copied that master again, and the guide now raises the limit.
A snapshot of another history ends the import, since a source that restarts empty would otherwise wipe the only copy.

## Expiry

With any lag, Tallow could expire a key whose `PERSIST` or `RENAME` is on its way.

| option | outcome |
| --- | --- |
| Set all expiries at the cutover | It grows with the number of sessions |
| Notice it, and fetch the key again | Commands on several keys spread the error |
| Put off only the expiries of the next three minutes | Chosen. It costs the importer each such key's name |

Fields were first held in the same way. But Valkey sends `HPEXPIREAT ... GT` with the fields that failed the condition too, so the importer had to ask Tallow about each.
On a busy machine a test's lag grew to 15 s. Now all fields are held, which keeps their order.

Two guesses about Valkey were wrong, and random commands found both. An `XAUTOCLAIM` that finds nothing creates a consumer that no replica hears of. A `COPY` drops expired fields in silence, up to Valkey 9.1.
Such a `COPY` first ended the import. Replaying it as it is would be wrong, since a later `HPERSIST` keeps the extra field for good. So the copy, and any that is made from it, is fetched with `DUMP` and put in place at that offset.

## Applying

A plain pipeline caught up with the finale's board at 130,000 writes a second. But with mixed commands, under the race detector on a busy machine, it fell behind at 600 a second.
The likely cause is that a pipeline waits a round trip behind each write that returns data. Also, an `OOM` in its middle can't be retried. Each slot's share of a batch is now one block. That catches up at 150,000 a second or more, on quieter cores; the two were not timed side by side.

## Verifying

Comparing 23 million elements takes minutes, so it can't be part of a cutover. The comparison runs under load instead: read pages and the source's offset, apply up to that offset, compare.
The cutover then checks offsets and counts, and compares for 2 s more. A key that is replayed wrongly after its turn is found only by that, or by `--verify-for 0`.

A random load on a cluster showed that a master can hold keys of another's slot: Valkey 9.1.0 runs `MSETEX` wherever it is sent. Replaying those overwrote the true keys, and the comparison retried on `MOVED` for ever.
Leaving them out would put every count off, so such a key now ends the import.

## Export

It reads each key as one long reply, in pieces, which gives one instant in bounded memory. With 4 million small keys, many of them cold, it made only 8,000 keys a second on a busy machine.
Going from 32 keys at a time to 2,000 showed no gain there, and the cause is not known.

## How long it takes

One run, with three Valkey 9.1 masters, `tallow dev` and `tallow bench finale --rate 30000 --servers 300 --target valkey` on the same 12 cores. The data was a board of 2 million, and 80,000 small keys.
The board's primary in Tallow was killed before the cutover. `tallow bench verify` then found all 1,080,859 acknowledged updates in Tallow, and again in Valkey after the export.

| step | time | the tool's memory |
| --- | --- | --- |
| Copying, with the 5 s that Valkey waits before a snapshot | 10 s | 122 MiB |
| Verifying under load | 14 s, with a lag under 0.1 s | |
| Catching up after a pause of 12 s | 2 s | |
| The cutover | 3.2 s | |
| Export to Valkey, with its comparison | 17 s | 96 MiB |
| Export to JSON Lines | 7 s | 60 MiB |

With a board of 5 million and 4 million keys, on a crowded machine, the cutover also took 3.1 s. Copying and verifying took 10 minutes, and an export made 8,000 keys a second.
A source that is at its limit sends its snapshot and its pages very slowly, so start outside the peak.

## A source that renames PSYNC

`--from-psync` lists its other names, since each server may have its own. A name is tried only if the server calls the one before unknown.

**Wrong guess:** that sending the new name was all it took. Valkey tells `PSYNC` from `SYNC` by the word that the client sent. Under any other name it sends a snapshot at once, with no replication ID and no offset, and the audit needs both.

| option | verdict |
| --- | --- |
| Find the offset by publishing a marker | It changes what subscribers see, and a cluster does not replicate `PUBLISH` |
| Take it from `INFO` | Under writes, that is not the snapshot's instant |
| Read `repl-id` and `repl-offset` from the snapshot's first bytes | Chosen. They are of the same instant as the data |

Such a server never goes on from an offset, so a dropped link costs a new copy, and the fifth ends the import. `TestFollowsASourceThatRenamesPSYNC` plays a game through one. Three masters of Valkey 9.2.2, each with its own name, were followed once by hand. No managed service has been tried.

## What stays behind

The report named other databases, keys that Tallow can't hold, and function libraries. It was silent on users, cached scripts and modules, and on libraries if `FUNCTION` was hidden. `leftovers.go` now names those. The source's settings are not compared.
