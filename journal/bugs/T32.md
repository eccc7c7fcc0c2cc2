# T32: a backup lacked writes that were acknowledged before it began

Found by a tester of [T29](T29.md).

**How it showed.** 60 clients counted with plain `GETSET`. The gateway and the nodes were killed, and the nodes came back. A backup then lacked the last acknowledged value of 1 and of 8 keys, in two runs. With `SET` it lacked none.
Killing only the gateway did not show it, since a verdict usually leaves before its reply.

**Cause.** The fix of T29 dropped a [provisional take](../provisional-pops.md) that had no verdict within a second of the cut. The cluster runs such a take, because its reply may have been delivered. For the same reason a backup could have a client's later write without its earlier one.

**Fix.** A backup asks each primary for its open takes (`VerbTakes`), and follows the log until those are decided. Where no verdict can be had, the take runs, as it would had the cluster crashed at that instant. That is at an archive's end, or when a partition stays away for 90 s.

**Cost.** A backup within a minute after such a failure waits for the rest of that minute. Others no longer wait a second.

**Still open** (`TestOpenBugArchiveThatEndsBeforeAWithdrawalLacksTheJob`). An archive that ends between a take and its withdrawal lacks the job. It has the same entries as one whose take was acknowledged, and dropping the take was this bug.
To end at an earlier instant would drop acknowledged writes too. A backup does the same with a take that has been open for a minute. A frozen gateway's take is now [withdrawn](../released-replies.md) within seconds, which shortens the window.

**Tests.** `TestPopUnderWayAtACutCountsOnlyIfItIsConfirmed`, `TestArchiveThatEndsBeforeAVerdictHasTheAcknowledgedWrite`.
