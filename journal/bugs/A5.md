# A5: a folder that was swapped out and back passed for intact

Found by a tester. An old value was served, under HEALTHY.

**Cause.** Two copies of a folder share a disk ID, and the one with the longer log passed for the later.

**Fix.** The controllers keep a tree of runs for each node, and the last map that a log noted says which run wrote it: see [lost folders](../lost-folders.md#knowing-a-nodes-folder). A store that is swapped alone is caught by [its stamp](A19.md).

**Cost.** A few numbers for each node at the controllers.

**Tests.** `TestR7FolderLacksWhatWasWrittenToItsCopy`, `TestOnlyTheStoreThatTheLogKnowsOpens`, and the cases `newer_disk_passes_for_intact` and `twin_node_loses_writes`.
