# T32: a backup lacked writes that were acknowledged before it began

Found by a tester of [T29](T29.md).

**How it showed.** 60 clients counted with plain `GETSET`. The gateway and the nodes were killed, and the nodes came back. A backup then lacked the last acknowledged value of 1 and of 8 keys, in two runs. With `SET` it lacked none.
Killing only the gateway did not show it, since a verdict usually leaves before its reply.

**Cause.** The fix of T29 dropped a [provisional take](../provisional-pops.md) that had no verdict within a second of the cut. The cluster runs such a take, because its reply may have been delivered. For the same reason a backup could have a client's later write without its earlier one.

**Fix.** A backup asks each primary for its open takes (`VerbPops`), and follows the log until those are decided. Where no verdict can be had, the take runs, as it would had the cluster crashed at that instant. That is at an archive's end, or when a partition stays away for 90 s.

**Cost.** A backup within a minute after such a failure waits for the rest of that minute. Others no longer wait a second.

**Second fix.** An archive that ended between a take and its withdrawal lacked the job. Its log is the same as if the take had been acknowledged, but the primary knows whether it has [released](../released-replies.md) the reply.
So each cut now notes the takes whose replies can have been delivered (`replica/endtakes.go`), and a restore leaves out any other that has no verdict.
A cut waits up to 250 ms for the verdicts on replies that have just left, while no write is held. That may make its label as much later. A cut without the note, such as release 0.3's, is restored as before.

That was first written in e06a0df4, and set aside for want of a tester. There the note came before the log, so a mistake in it could have dropped an acknowledged write from any instant.
Now a verdict in the log comes first, and the note decides only the takes that would otherwise run without one.

**Third fix.** A primary in the middle of a long call named all its pops, since it could not ask the engine for its locks. But it knows by itself which replies have left.
And a new primary learns from its backups, while the cut waits for verdicts, which of the pops that it has inherited were never released. Both kinds are now left out.

**A limit** (`TestLimitArchiveThatEndsBeforeAWithdrawalLacksTheJob`). The reply has left the primary, and the gateway stalls until the archive has ended. In one run it had passed the reply on, and in another it later withdraws the pop. The archive is the same in both.
In the first run a restore must not have the job, or it would undo an acknowledged pop. So it lacks the job in the second. An earlier instant is right in both, but drops other acknowledged writes. A backup does the same with such a pop once that has been open for a minute.

**Fourth fix.** A new primary that had yet to apply its first entry named all its pops. It has answered none, so the cut now waits for that entry, and takes the pops that are inherited there.
A primary that was deposed during the cut named all of them too. It now names none: its end is not confirmed, and its word only spoiled that of its successor.
If the backups can't tell a new primary within the cut's 250 ms which replies have left, its pops still count as delivered. That is the limit above: an acknowledged pop would look the same.

**Tests.** `TestPopUnderWayAtACutCountsOnlyIfItIsConfirmed`, `TestArchiveThatEndsBeforeAVerdictHasTheAcknowledgedWrite`, `TestArchiveThatEndsBeforeASilentGatewaysPopIsWithdrawnHasTheJob`, `TestStackAtACutRunsAsFarAsItCanHaveBeenDelivered`, `serve/cuts_test.go`.
