# redis-py's reads at replicas raised `IndexError` after a node had been down

**How it showed.** redis-py 7.4 read with its round-robin strategies while nodes were killed. About 2% of all reads then raised `IndexError`, and went on doing so when the cluster was whole again. None was stale.

**Cause.** While a node is down, the ranges that it backs up list one replica fewer than their primary's other ranges. In Redis Cluster all of a primary's slots have the same replicas, so redis-py keeps one counter for each primary.
A read in a range with three addresses left it at 2, and the next read, in a range with two, indexed past the end. That error does not make it ask for the slots again.

**Fix.** All ranges of a primary list as many replicas as the one with fewest. That leaves some backups without reads while a node is down. One such error can still come when the lists get shorter, as on Valkey.

**Test.** `TestBackupsFollowTheirPrimary`.
