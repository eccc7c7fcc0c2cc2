# Damage: what counts as proof, and what is given up

A node used to answer any sign of damage by moving its log and store aside. That was too quick, since the sign was often false ([A18](bugs/A18.md)), and too much, since one bad block on each of two nodes stopped partitions that had no damage at all ([F5](bugs/F5.md)).

## Proof

| option | verdict |
| --- | --- |
| Sort Pebble's errors more carefully | Needed, but one wrong read from a sound disk still looks like a bad checksum |
| Read the store through with Pebble | It misses dead blocks that a compaction reads, and cannot tell a stranger's file |
| Keep a fingerprint of each file | Chosen. It is independent of Pebble, and the same check finds swapped files |

Files of format 1 are fingerprinted as they are, damage included. For those, the same complaint from Pebble in two runs is the proof.

## What is given up

| damaged | given up | the node's answers in a failover |
| --- | --- | --- |
| a page of a table or blob file | the partitions that have data in it | count, since the log is whole |
| more of a file | the partitions that have data in the file | count |
| the manifest or the catalog | every partition's data; the inventory has their positions | count |
| the log | the log; the store stays, and is caught up | count as empty |
| the whole store is missing, older or a stranger's | both | count as empty |

A fingerprint has three sums over the pages' checksums, weighted by 1, n and n². That locates one bad page in 24 bytes, where a checksum for each page would take 30 MB at 30 GB.
What is sound is copied to a new store. Where that may not fit, the bad files are [cut out of a linked copy](bugs/D38.md).

A condemned copy may lead, to pass on its log. If that log no longer reached any sound copy, it was nominated for ever, and `tallow recover` saw nothing to force. Its answer now says where its log starts.
See `TestDamagedCopyLeadsOnlyIfItsLogReachesAFitOne`.

## Blob files

Pebble 2.1.7 is the latest release. It panics on a blob file that is missing, has a bad footer, or fails in a rewrite, and it drops other errors of a rewrite.
Doing without blob files would have undone half of [the work on cold data](cold-data.md), and old folders would still have them. So the store's file system checks each such file just before Pebble uses it.
It also verifies [each block that a rewrite reads](bugs/U12.md). The trace of a crash is still read, in case some damage passes both.

## Other leads

- Any `ENOENT` counted as corruption. It is now only a suspicion.
- A wrong element count failed the whole store. The checksums are right then, so the cause may be a bug that all replicas share. It now fails the one command or copy, and an audit outvotes that replica if it is alone. See `TestWrongElementCountFailsOnlyWhatMeetsIt`.
- Damage on a full or read-only disk restarted the node in a tight loop. The node now gives up its ballast to note the suspicion, and exits with the error if it cannot.
- An audit with one replica down never ended. It now compares the two, and condemns neither. See `TestAnAuditWaitsOnlyForReplicasThatAreUp`.
