# B25: a step back was applied wrongly in idle partitions

Found by a tester. After all clocks stepped back by a minute and returned, a 30 s lock in a quiet partition lasted under 8 s.

**Cause.** A partition worked the step out from its last entry's stamp, so the step was short by the time for which it had been idle.

**Fix.** The map sums the steps that the cluster has followed, and the sum travels in the log with the clock's epoch. A partition first lets the old clock run to the present.
After a restart of all nodes nobody has measured the step, and the last stamp is still used.

**Test.** `TestIdlePartitionIsSetBackByTheWholeStep`.
