# B37: a forced recovery with no time made versions leap

**Found by** a tester, as what was left of [F7](F7.md). A restored cluster lost two machines of four, the others restarted, and it was forced. Its versions leapt nine years ahead, so a later restore's were lower.

**Cause.** Two machines of four can't confirm a time, so the new generation's first entry had none. Only the time bounds what the lost entries gave out.

**Fix.** An operator is there anyway. `tallow recover` shows the survivors' time, and with `--accept-data-loss` has it accepted, and waits until every node has it, before it forces anything.
If their clocks differ, or [what the nodes remember](F4.md) puts them in doubt, it forces nothing and says what to do. Otherwise a recovery would be one more way for wrong clocks to expire keys.

| rejected | why |
| --- | --- |
| The survivors' clocks, unasked | If they are wrong, keys expire, or a lost version is given out again |
| Wait for a majority's time | The recovery would serve nothing until the dead machines are removed or replaced |
| A smaller leap | See F7 |

**What remains.** Versions still leap if the accepted time is not past the partition's last entry, or if the new primary restarts during the recovery and logs before it is told the time. No version repeats then.
One could repeat only if the accepted time, in microseconds, were below a lost version. Versions rise by one for each entry from the time of the restore, so the clocks would have to be back at about that time, and yet past the survivor's last entry.

**A second reader** found this sound. On real processes, survivors whose clocks were 400 days ahead were not forced, and once those were set right a key kept its time to live.

**Tests.** `faults.TestForcedRecoveryOfTooFewMachinesKeepsVersionsBelowTheTime`, `engine.TestForcedRecoveryWithNoTimeReusesNoVersion`.
