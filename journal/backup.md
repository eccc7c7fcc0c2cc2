# Backup, restore and import

## Taking a backup

A backup must hold every write acknowledged before it began, even if a primary has been deposed and doesn't know it. Reads already
have that property, so the node submits a read to itself and opens the snapshot in the same turn that confirms it. Asking first and
opening afterwards would leave a gap in which a move could delete the copy.

Taking it from a backup replica would spare the primary's disk, but would need a second protocol to prove that the replica is current.
It was not built. A file is the snapshot stream, except that request IDs are listed one by one with their slots: the table's own
pages can't be split between partitions.

## S3

A backup is made in a local folder as ever, and each finished file is sent and deleted. Streaming to the bucket would save no disk, since the bases must wait somewhere for the cut, and a file can be sent again after a failure.
The library is minio-go, one module. It is given the variables' credentials and no chain of providers, so a missing variable is an error at once, and not a wait for a metadata service.

The library repeats a request, but not a body that breaks off. A restore reads only as fast as its cluster takes the data, so its downloads are long and idle through failovers. They go on by range, and the file's SHA-256 covers the joins.
It was tested against SeaweedFS only, through a proxy that refuses requests and cuts answers.

## Restoring

Only the last of these was built.

| way | why not, or why |
| --- | --- |
| Install a snapshot on all three replicas | Probably the fastest. But it changes state behind the log, so every failover rule would need a new case, and another partition count would need the streams merged in order. |
| Replay commands as a client | It can't carry request IDs or horizons, and clients could not be kept out. |
| Log entries of their own kind | Durability, failover and moves come with the log. It costs about what the writes cost. |

A batch that is sent again after a failover must not push a list's elements twice. Request IDs looked like the answer, but the restore is
itself raising their horizon, and they give no order. So each partition keeps the number of its next batch in its replicated note.

Clients are kept out by a mark in the map. A mark alone is not enough, since a primary that is cut off from the controllers would go on
serving. So the order that sets it also ends every partition's epoch, which it had to do anyway to raise the generation. For 1,000
partitions that took 0.2 s. The emptiness check runs before that order, so that a live cluster is not disturbed, and again after it,
when no write can be in flight. Only then does the map say that the contents may be deleted. Without that second stage, running an
interrupted restore again could delete a write that had slipped in.

The first design gave `tallow init` a generation. That would have ruled out restoring into `tallow dev` or a flushed cluster, and it is gone.

**No restore may give out a version again**, whichever backup it uses and whatever was restored before. At first each restore raised the generation,
and marks in the backup's folder recorded those used. Two different backups restored into two new clusters then both began generation 1, and the
test that now covers this saw versions fall back to ones already given out. Only a flag could prevent it. A generation taken from the clock would need no record, but there are only
15 bits, and from generation 32 on a version passes 2⁵³, which JavaScript clients round.

Now the first batch moves the partition's versions up to its time in microseconds, and they go on by one for each entry. They cannot catch up with the
clock, so any later restore starts higher, and they stay under 2⁵³ for two centuries. The marks and the flag are gone. Stamping every version with the time
would cover a forced recovery too, but would make that depend on clocks, and add five bytes or so to every key of a cluster that was never restored.

### Request IDs of writes that a restore undoes

The first batch deleted a partition's keys and kept its request IDs, as `FLUSHALL` does. After a backup, a purchase, `FLUSHALL` and a restore into the same
cluster, the purchase's retry was acknowledged with 150 while the key held 100. The manual even said so, which did not make it a right answer.

| way | verdict |
| --- | --- |
| Refuse a cluster that remembers any ID | An operator would wait out the retention in the middle of an incident. |
| Raise the horizon past every old ID | It also refuses the backup's own IDs, whose retries should get their replies. |
| Start a new ID table in the first batch | Built. The partition moves to a new area anyway, so it costs one range deletion. |

Dropping the horizon is safe: an ID that ran before the backup is covered by the backup's records or horizon, and one that ran after it has been undone.
It changes an entry's outcome, so it holds from feature level 2.

### A full board

A board that clients had filled could not be restored into an identical cluster. Nodes applied the clients' limit to each batch, but that limit only stops
growth: the writes in flight take a board past it, and one large `ZADD` can do so by any amount up to the request size. So no fixed slack would be right. The refusal also came
half way, with the cluster closed. Now the nodes don't judge at all. The command measures the largest set while it checks the files, and the manifest records
the smallest node's memory. Nodes at least that large have proved that they can hold the data. Only smaller ones get a limit, and get it before anything changes.

The last step gave up after 3 s without a leader, since only requests to partitions used `--patience`. While adding the retries we saw that the order to end a restore
counts as repeated whenever there is none, so it would also succeed after another run had abandoned this one. The command now checks first that the restore is still its own.

## Import

The comparison looks up each of the source's elements in Tallow and compares lengths. Summing hashes on both sides would be less code,
but `SCAN` may repeat an element, which would spoil the sum. The same comparison runs before each write. That makes a second run cheap for
Tallow, and lets the default keep a key that differs: an import run by mistake after the move must not overwrite newer scores.

### Beside writers

"Compare, then write" overwrote a score that a client added while the draft of a large board was being built. The final block now carries `IFVERSION`
with the version that the comparison saw. `RENAMENX` would have covered only keys that were absent.

A stale copy passed in three ways, and each needed its own answer:

- **A key deleted at the source** was listed as extra, with exit status 0, since merging several sources is legitimate. The importer can't tell such a key from Tallow's own without
  a record of earlier imports, and a marker key would show in every `SCAN` and `DBSIZE`. So extra keys now fail, unless every key of the source was new to Tallow.
  That keeps a first merge working. It misses a source that has replaced every one of its keys between two imports.
- **A key changed after its comparison** is invisible to any number of passes. The source's count of unsaved changes shows it for two `INFO` calls. A save resets that count, so
  writes that are all saved before the end are missed, and Tallow as a source has no such count.
- **A replica that is cut off** says so only after a minute, and never if it follows another replica. Refusing all replicas was simplest, but they are what careful operators import from.
  The importer waits instead until the replica's offset moves, which a primary's ping does every 10 s.

### Large values

The first pages of 2,048 keys were in memory together, and a string's first page was all of it. Now sizes are asked first, which costs one more round trip for each 256 keys.
Strings go by `GETRANGE` and `APPEND`, and a collection's page is sized from `MEMORY USAGE`. One run each, with both builds importing into the same three nodes,
on 32 cores at a load average of about 40:

| source | before | after |
| --- | --- | --- |
| 100 strings of 2 MiB | 1,344 MiB, 3.1 s | 82 MiB, 1.6 s |
| 8 strings of 24 MiB | 1,605 MiB, 5.4 s | 77 MiB, 1.7 s |
| 100,000 hashes of three fields | 71 MiB, 5.6 s | 80 MiB, 6.1 s |

## Measurements

One run each, on 18 cores that other work kept at a load average of 65 to 170. The load differed between runs, so the pairs below show a
direction at best. The data is that of `tallow bench load --full` and one finale.

| step | time | note |
| --- | --- | --- |
| Backup during the finale | 72 s | The finale had no wrong answer or error. It was already 13 s behind before the backup began, so its latencies say nothing. |
| Restore with one batch in flight (`c017ae2`) | 358 s | The board's partition started at a random time and ran alone for the last 198 s. The node that was profiled used a third of a core. |
| Restore with 16 in flight, largest first | 272 s | `bench verify` found all 5M members right, and the whole board hashed the same as in the source. |
| Import of 5M members, 1,000 a page | 208 s | Each side waited for the other. |
| The same with 4,000 a page, read ahead | 90 s | The whole board hashed the same as in Valkey. |

A false alarm: the first restored board hashed differently from its source. So did an imported one, and with the same hash. It was the hash of
the gateway's `CLUSTERDOWN`, since a `ZRANGE` of 5M members outlasted its 10 s on that machine. Read from the node, both matched.

Reading the code for the tests of refused folders showed that a node opened its log, and so could change it, before it read the store's format, and that it took a
foreign log folder for an empty log. A controller settled in any folder at all. All three now look first.
