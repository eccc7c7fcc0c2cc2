# An import deleted keys after its second snapshot

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** `tallow import --follow` had noted that some keys were gone from the source, and put off deleting them. Its link dropped, the source set those keys again, and the second snapshot loaded them. The import then deleted them, and ended by blaming another writer.

**Cause.** A new snapshot reset two of the shard's five notes on keys, by name.

**Fix.** They are one value, `keyNotes`, which a snapshot replaces whole. It costs nothing.

**Test.** `TestASecondSnapshotOutdatesAllNotesOnKeys`.
