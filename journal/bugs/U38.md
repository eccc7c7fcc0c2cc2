# U38: one controller's clock could put off every repair

**Found by** the test of the fix for [controllers that are rolled back with their memory](../census.md#controllers-that-are-rolled-back-with-their-memory).
The leader's clock was stepped by 10 s, forth and back, every 20 s, as two time services do that disagree. A dead node's replicas were never rebuilt.

**Cause.** Each step forward counts as a sleep. The leader then took a new director, which starts every grace period afresh.

**Fix.** It keeps its director, and only counts each node as unheard until its next report.

**Cost.** None. Each such step still holds the partitions for a moment, and takes two of the 64 eras that a map remembers.

**Test.** The scenario `dead_node_is_repaired_while_the_controllers_keep_falling_asleep`.
