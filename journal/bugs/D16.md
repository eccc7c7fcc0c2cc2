# D16: a damaged store was never rebuilt

Found by a tester. A bad blob file panicked the node at each start, or made it fill its disk with half-written rewrites. A bad `OPTIONS` or `FORMAT` file made it exit for good. A disk over half full had no room for the refill beside `damaged/`.

**Cause.** Three faults in Pebble's blob files, and a list of signs of damage that could never be complete. Nothing ever deleted `damaged/`.

**Fix.** A start first opens the store for reading only, and any failure there that the system did not cause is damage. Blob files are [checked before Pebble uses them](../damage.md#blob-files), and a failed rewrite ends the run.
`OPTIONS` is deleted at each start, `node.json` has a copy, and a bad inventory is made anew. The files in `damaged/` go when the disk could not hold as much again and each of the node's partitions has a running leader.

**Limit.** A flip that turns the format's number into a higher one is refused as a newer release's, since that must never be touched.

**Tests.** `TestDamageToAnyFileIsHarmlessOrFoundAtTheStart`, `TestDamageThatARewriteMeetsIsReported`, `TestIdentitySurvivesDamageToEitherFile`, `TestDataAsideIsNeededUntilEachPartitionHasALeader`, and the row's five cases.
