# D89: old packet loss made a failover take 30 s

**Found by** a tester. Both backups had had two short spells of loss. A minute later, with sound links, the primary was cut off from them, and was replaced only after 30 s.

**Cause.** The jams of [F3](F3.md) took a bar for a poor network as present congestion, though a probation lasts up to 32 minutes.

**Fix.** The bar counts for 30 s after it was set or the node last limped.

**Test.** `TestProbationForOldPacketLossIsNoJam`.
