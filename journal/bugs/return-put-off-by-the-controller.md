# A controller's stalls kept primaries from going home

**Found by** CI, and traced by a model.

**How it showed.** `TestPrimariesLeaveALostHomeAndReturn` failed in 3 of about 40 runs on a starved machine. The node at home had been back and in sync for 90 s, and the status still said "on the way back".

**Cause.** A primary returns unasked once its node has reported for 30 s without a gap of a second. The director measured gaps by the clock, so each time that it waited a second for its own disk or a CPU, every node seemed to have been silent. Printing that timer showed it restarting every few seconds while the disk was busy.

**Fix.** For this purpose, gaps count only the time in which other reports arrived (`failover/steadiness.go`).

**The test was wrong too.** An election, a stall of the node or a jam also restarts the wait, rightly, and a crowded machine can cause any of them. So its controllers now do without the wait, by a hook of the faulty build. It checks all that it did, and takes 30 s less.
The wait itself is checked on a simulated clock, by `TestPrimaryDriftsBackToItsHealthyNode` and `TestSeedsWithAHome`.

**Test.** `TestOnlyANodesOwnSilencePutsOffItsPrimariesReturn`.
