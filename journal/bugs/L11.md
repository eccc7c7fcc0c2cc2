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

**Cost.** One varint in such a hash's header, and one command. A hash that was last written below level 5 behaves as before until its next write.

**Tests.** `TestFieldThatExpiresFailsIfVersion`, `TestVersionsRiseWithEveryChangeToHashesWhoseFieldsExpire`, and for the tools `TestExportTakesNoExpiryForAWrite`.

## RANDOMKEY named a hash that had gone

**Cause.** Its search after a mass expiry read only headers, whose latest expiry is too late once that field has been deleted.

**Fix.** The search probes the hash's index, as `SCAN` does. It still trusts the header of a copy that a job has yet to write.

**Test.** `TestRandomKeyPassesOverAHashWhoseLastFieldsHaveExpired`.

## Versions can fall after a restore: open

A restore starts from the time in microseconds, or from the backup's versions plus its age. A cluster that is ahead of the time and leaps after the backup, as at a forced recovery,
passes both, and a new cluster has nothing that tells it so. Being ahead takes release 0.1 or a wrong clock. There is now a third way: a `COPY` or `RENAME` sets aside versions
for all of a hash's expiring fields, so a restored cluster that moves over a million of those a second, on average, outruns the time.

**Test.** `TestOpenBugRestoreStartsBelowVersionsThatWereAheadOfTheTime`.
