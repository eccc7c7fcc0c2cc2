# A35: an import during an outage of its source thawed every board

**Found by** a tester. The source, another Tallow, was paused for the import's first 35 s. The copy had no freezes, and passed as verified.

**Cause and fix.** Any error of the probe for `FROZEN` meant that the source lacked it. Only an unknown or forbidden command now does, and any other error fails the import.
Test: `TestOutageDoesNotPassForAMissingCommand`.

The same tester found two more:

- **A replica 25 s behind passed**, since an old ping moved its offset. The import now asks the head of its chain for the offset, and waits for that. Where the primary cannot be reached or
  refuses the password, as behind many hosted endpoints, it only warns, and exits 0. Test: `TestReplicaThatLagsDoesNotPass`.
- **A right copy was refused** when a save that had begun before the writers stopped ended during the comparison. Any save now leads to another comparison.
  Test: `TestWritesDuringAnEarlierSaveDoNotCountAgainstTheComparison`.
