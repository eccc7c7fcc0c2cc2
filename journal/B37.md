# B37: a forced recovery with no time still makes versions leap

**Found by** a tester. It is open, and what is left of [F7](F7.md). A restored cluster lost two machines of four, the others restarted, and it was forced. Its versions leapt nine years ahead, so a later restore's were lower.

**Cause.** Two machines of four can't confirm a time, so the new generation's first entry has none. Only the time bounds what the lost entries gave out.

| option | why not |
| --- | --- |
| Go by the survivors' clocks | If they are behind, a lost version is given out again, and a stale `IFVERSION` passes. That is worse |
| Wait for a time | The recovery would serve nothing until the dead machines are removed or replaced |
| A smaller leap | See F7 |

**Test.** `TestOpenBugForcedRecoveryWithNoTimeLeapsPastALaterRestore`.
