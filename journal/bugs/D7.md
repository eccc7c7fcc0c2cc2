# D7: an entry that panics

**Found by** a review. A write that panicked in a handler quarantined all three replicas at each restart, and one in `Prepare`, `Preview` or `Tx.End` ended all three processes.

**Fix.** Every step that handles an entry recovers from a panic. The replica takes the entry back, stops before it and goes on logging. A primary that has run the entry copies such a replica afresh.
If all have stopped, `tallow status` names the entry, and a restart with a fixed build replays it. These are P1 to P3 in internal/repl/replica/doc.go.

## Skips are taken out

Commit 1f9671a also had skips: a primary, or an operator with `tallow recover`, could have the controllers record that an entry has no effect. They were never released.
They needed a list in the map, a version in each copy and snapshot, and rules to close and reopen a skip. The simulator found five flaws in them ([panics.md](../panics.md)), one of which could give a wrong state,
and no clean search was on record. So they are gone from the map, the store, the snapshot stream and the tools.

**Cost:** a command that panics on every replica stops its partition until a fixed build runs, as in release 0.1.0. With skips it got an error.

An entry that fails in a way that can't be taken back, as a restore's batch, quarantines the copy. The simulator showed that three such copies never came to rest: each new candidate, which had yet to try the entry, cured the others with snapshots from before it.
A candidate now runs the entry before it copies to a replica that has failed there, and status names that entry too.

Status also names it when the only sound copies lack it, so that `tallow recover` does not force away what a fixed build would save.

## The upkeep after a commit

Eviction parses and moves the records that entries made, so a bug there could strike three replicas alike. After a panic in it the cache now starts empty, and the node goes on (`TestPanicInEvictionCostsOnlyTheCache`).

A panic while a layer was cut or given to Pebble still ended the process, and the replay would end it again. The review of c65b260 listed that, though no input is known to cause one.
The store now fails with the partition and its position (`data/records/panics.go`). The node notes them and restarts in place, which discards the state that can't be trusted.
That run takes the partition's unsaved entries for ones that panic, so P1 to P3 apply, and its other partitions serve (`node/halted.go`). A panic while a tree is evicted, or a call is taken back, restarts the node and stops no replica.

The note serves for one run, so it need not name the build: any later start tries the entries again, as under P1. The cost is one restart, with a failover of the node's primaries.
`TestPanicWhileSavingCostsOnlyThatCopy` and `TestPanicInTheCutOfALayerNamesItsPartition` show it.
At first only each partition's part of a cut was guarded. A tester noticed that the fault of the former open-bug test lay outside it (`TestPanicInTheCutAfterACommitFailsTheStore`).

| way to go on without a restart | why not |
| --- | --- |
| Condemn the partition, and write the layer | The layer has its changes without their request IDs. If all three replicas did that, no sound copy would be left, where a fixed build now replays the log and loses nothing |
| Keep the layer from Pebble | Flushes and the trimming of the log wait for every layer, so the node would stop anyway, only later |
| Write the layer without that partition's changes, and stop its replica | Its records on the disk stay as of the last cut, and a fixed build replays the rest. But the replica has applied and answered more than that, so it must also leave reads, snapshots, marks of durability and the freeing of its areas. No such state exists, and a mistake in one would lose data, which the exit never does |

**Tests:** `faults/panics_test.go` on real processes, and the `panic_` scenarios and random panics of the simulator, whose operator restarts replicas only when status names an entry.
