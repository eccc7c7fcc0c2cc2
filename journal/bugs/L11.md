# L11: a field's expiry left its hash's version unchanged

**Found by** the review of c65b260, from what [field-expiry.md](../field-expiry.md) and [F7](F7.md) admit. It has three parts.

## IFVERSION passed on changed data

**How it showed.** `VERSION h`, then a field expires, and `IFVERSION` with that version still runs. `WATCH` was sound.

**Cause.** A version was that of an entry, an expiry has none, and the next number belongs to the next entry.

**Fix.** From level 5 a write sets a version aside for each field that may expire, by raising the partition's versions past them. The header keeps the last,
and `VERSION` is that less the fields still to go. A later write goes on within the same range, so a partition spends at most one version for each expiry that is set.

Import and export must tell a write from an expiry, which the old `VERSION` did for them. They now ask `WRITEVERSION`, which is the old number.

| option | why not |
| --- | --- |
| Mix in the count of fields, as `WATCH` does | Versions must rise |
| Add the fields that have gone to the entry's version | Each write would have to set aside a version for every expiring field again |
| Subtract the count from the old version, with no new field | Versions would fall at the upgrade |
| Log each expiry | A read would have to wait for that entry, and a mass expiry would flood the log |

**Cost.** One varint in such a hash's header, and one command. [T28](T28.md) covers a hash that was last written below level 5.

**Tests.** `TestFieldThatExpiresFailsIfVersion`, `TestVersionsRiseWithEveryChangeToHashesWhoseFieldsExpire`, and for the tools `TestExportTakesNoExpiryForAWrite`.

## RANDOMKEY named a hash that had gone

**Cause.** Its search after a mass expiry read only headers, whose latest expiry is too late once that field has been deleted.

**Fix.** The search probes the hash's index, as `SCAN` does. It still trusts the header of a copy that a job has yet to write.

**Test.** `TestRandomKeyPassesOverAHashWhoseLastFieldsHaveExpired`.

## Versions fell or repeated after a restore

A restore starts from the time in microseconds, or from the backup's versions plus its age. So it passes all that the old cluster gave out, provided that the lead of that cluster's versions over the time has not grown since the backup.

| how it showed | cause | fix, from level 5 |
| --- | --- | --- |
| Versions that release 0.1 had put ahead fell by 2⁴⁸ after a forced recovery and a restore | A recovery leapt whenever versions were ahead | The partition notes its lead in its settings. A recovery goes to the time plus that, and so does a restore |
| After clocks that were a year ahead had been put right, they fell by a year | A recovery or restore went to the partition's own time, which keeps that year | They go to Unix time, and a recovery adds at least the time that has passed |
| Two restores of a backup from a clock that was ahead gave out the very same versions | Both added the same margin | The margin includes the time, modulo 13 days |

Leaving out the leap without noting the lead was rejected. Renames of hashes with expiring fields can outrun the time, and only the leap passes what lost ones set aside.

**Cost.** One varint in the settings.

**Tests.** `TestRestorePassesAForcedRecoveryOfVersionsThatWereAhead` and `TestTwoRestoresOfABackupFromAClockAheadShareNoVersion`.

## A lead that grew after the backup

The lead could still grow after the backup: by a recovery or restore below level 5, or under clocks that are ahead, or by such renames, at over a million fields a second on average.
This page held that no fix exists, since a margin at every restore is itself a growth of the lead, which a restore of an older backup then lacks.

The test of the fix found that true only of a margin on the backup's versions. One on the time is the same for every backup, and does not add up.

**Fix.** From level 5 a restore or a forced recovery goes at least to the time plus 2⁵¹. That passes seven leaps, or clocks 71 years ahead, in any cluster that has had neither at level 5.

Going to twice the time was rejected. Its margin renews itself, but only if recoveries don't take it too, and then one from disks that predate a restore would lower the versions.

**Cost.** Versions fit in a JavaScript number until 2184, not 2255. A later restore by release 0.3 starts below them.

**Tests.** `TestRestorePassesALeapThatNoBackupHasSeen` and `TestRestoresOfRestoresTakeTheHeadStartOnce`.

## Renames after the head start

Once a restore or recovery had taken the head start, renames and copies could still outrun the time. So could an import, which moves a hash's draft for each piece.

**Fix.** A `RENAME` or `COPY` of a hash with expiring fields gets an error if it would take versions past those of a restore in the next millisecond. A draft sets none aside.

| option | why not |
| --- | --- |
| Hold writes while versions are ahead | It acts after the fact, and one pipeline of renames could stop a partition for hours |
| Set versions aside only when the first field expires | A hash whose fields keep expiring still outruns the time |

**Cost.** That error, in a partition that has averaged over a million such fields a second since its restore or recovery. Others have the head start to spend, and never get it.
Each command is checked alone, so one block that moves several large hashes can still pass the limit by their fields.

**Tests.** `TestRestorePassesVersionsThatRenamesSetAside` and `TestPiecesOfAHashSetItsVersionsAsideOnce`.

## Wrong clocks: a limit

A restore or forced recovery runs under clocks that are ahead. A restore of an earlier backup, under right clocks, then starts below its versions. They repeat only if it goes on to use up the difference.
Clocks that are rolled back with the disks do the same to a second recovery ([L4](L4.md)).

**Proof.** Let A and B each start from the same backup or snapshots, on machines that know nothing of the other. All that either can read is that state, its clocks and random numbers.

| | X | Y |
| --- | --- | --- |
| First | A runs, with clocks that wrongly say 14:00 | B runs, at 13:00 |
| Then | B runs, at 13:00 | A runs, at 14:00 |

A has the same inputs in both, and so has B. Y has right clocks throughout, so A must start above B. X needs B above A. No rule does both.

**Could they at least never repeat?** Let both clocks say 13:00. A and B then have the same inputs, so only chance can part them, and not with certainty. To part them almost surely, the start must be drawn from a range far wider than a history's versions.
But Y needs all of that range below the next minute's, and versions must stay below 2⁵³. That leaves under two million numbers for each second, of which a busy partition uses a tenth. So order under right clocks and distinctness under wrong ones exclude each other. We keep the first, which is exact.

**What the proof leaves out.** An archive that ran on after the first recovery holds its versions, and a restore of an earlier instant [now passes them](#an-archive-that-ran-on).

| attempt | why not |
| --- | --- |
| Give a restore a larger head start than a recovery | Versions would fall under right clocks, for an operator who restores and then recovers the old cluster after all |
| Start each restore at a random place below 2⁵³ | A forced recovery must also rise above the state that it keeps, so a few would use up the range. And right clocks would no longer give certainty |
| Raise versions past any that a client names in `IFVERSION` | It may first name one when it has just been reused. And one wrong number could use up the range |
| Let a recovery go by the partition's own time | It helps only if the cluster has measured the step, which a reboot hides. And it would not pass a restore that followed a true step |

**Test.** `TestLimitRestoreStartsBelowARecoveryUnderClocksAhead`.

## Second reader

**The proof holds only where no trace of the first history is left,** but the guarantees claimed it for every restore and recovery. Two traces are common.
An archive that ran on holds the later versions, as this page admits. And marks outlast a rollback of the folders, and already record recoveries, so they could record the version at which each began.
Starting above either is exact, and harms no run with right clocks. That it covers only some runs does not make those impossible to fix. The limit is now for the rest.

### An archive that ran on

**Fix.** Nodes report their partitions' highest versions with each survey, and every segment's header keeps the highest so far, with its time.
A restore of any instant reads the newest sound header, and treats that pair as one more backup whose versions it must pass. Under right clocks that is no higher than where it starts anyway.

| option, judged by reading | why not |
| --- | --- |
| Go by the archive's newest instant | It misses a lead that was taken while the archiver was stopped, or before the clocks were put right |
| Read the newest bases | A chain runs on through a forced recovery, so a base may be from before it |
| Replay the newest cut too | It doubles the restore's replay, and needs files that may be damaged |
| Have a node add its partitions' idle time | A step forward that they have yet to log would stay in the archive for good |

**Cost.** Two numbers in a header, and a look at each partition in a survey. Nodes and archivers of 0.4.0 record nothing.

**Test.** `TestRestorePassesTheVersionsThatItsArchiveHasSeenSince`. Without the fix, a version falls by a year's worth.

### Marks

**Still open,** with no test, and not built. To record the version at which a recovery began is not enough. A second one that starts just above it repeats all that the first history went on to give out, and its rolled-back clocks can't say how many those were.
So each node's mark would have to follow its highest version. Nodes would report that as they register, and a recovery would carry it in the map and in its marker's settings. That changes four formats.
