# A replica that was preempted took a block for a pop

**Found by** CI, in `TestLargeCollectionsMatchValkeyUnderRandomFaults`, and traced by a developer (a model). It came with level 7, so no release has it.

**How it showed.** On a crowded machine an audit found that a partition's replicas differed, although every reply had matched Valkey's. The faults of that run had nothing to do with it.
With audits twice a second it showed in 2 runs of 20. A build that logged a hash of the locks and the grant after each entry differed in 2 runs of 4, each time at a block such as `ZREMRANGEBYRANK z 0 2; ZRANGE z …`.

One replica had locked the key and waited for a verdict, and the others had run the block at once. If that replica was a backup, no verdict ever came. It stopped at the next write to the key and skipped all later ones, so a failover to it would have lost them. If it was the primary, a withdrawal would have undone the block there alone.

**Cause.** A short entry is first tried on the core's own stack. If its slice ends, it is taken back and starts again on a coroutine. From level 7 a block or script is a pop if it removes data from a key that it has read, and the list of the keys that it had read outlived the first try. So the second run took the removal for one that followed the read. Where a try ends depends on the clock, and so on the replica.

[An earlier bug](long-second-run-skips-its-entry.md) was of the same kind, and its fix cleared only its own flag.

**Fix.** All that a run notes is in one struct, which is cleared when a try is given up.

**Cost.** None.

**Tests.** The tests could end a try only at its first step, or by the clock. Now they can choose the step. `TestEntryThatStartsAgainForgetsWhatItHadRead` tries each.
`TestNoOutcomeDependsOnWhatAReplicaHasBeenThrough` gives one log to replicas that are preempted, restarted and refilled at random. It has every command in every form, with provisional pops, trials, verdicts, grants and feeds, which the earlier comparisons had only in part. It compares after each entry, and without the fix it fails in four seeds of six.

**What else was searched.** All of the engine's tests were run once with tries that end at random steps, which found [unfair picks](restarted-read-picks-again.md). And 360,000 such entries of level 6 were applied by a backup of release 0.5.0 and by this engine, with the same locks and grant after each, and the same digest after every tenth.
