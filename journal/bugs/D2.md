# D2: a filling disk killed all three replicas

Found by a tester. They died again at each restart, and deleting keys freed nothing.

**Cause.** The reserve did not count what compactions would write, and space was reclaimed only by new writes.

**Fix.** [The disk has a budget](../disk-budget.md). Copies and restores keep to it too. A read under a request ID stored its reply whatever the room, and now gets `OOM` like any write that only adds.

**Cost.** Writes are refused a few hundred MiB earlier.

**Tests.** `TestDeletingMakesAFullDiskTakeWritesAgain`, `TestDiskThatAnotherProgramFillsStillDeletes`, `TestCopyOfAPartitionIsRefusedByAFullDisk`, `TestFullDiskRefusesOnlyGrowth`, and the cases `disk_fills_after_refusal` and `deletes_free_no_space`.
