# A block resent in another order ran twice

Found by a tester: built from a Go map, 167 of 200 matches counted twice.

**Cause.** A block's request ID was scoped to its first key alone.

**Fix.** A block of several keys also leaves a record under its set of keys, and its reordered twin gets `IDREUSED` ([whole-blocks.md](../whole-blocks.md)). That costs a second, empty record.
A single command such as `MSET` stays scoped to its first key, as the interface says.

**Test.** `TestBlockInAnotherOrderDoesNotRunAgain`, which also repeats a key, and reopens the store.
