# T6: the archiver reported instants that could not be restored

**Found by** the review of c65b260.

**How it showed.** With one base missing, `archive --once` printed `ready`, and `restore --check` of that instant failed. With the whole folder moved away, the archiver made it again, and `tallow status` showed a lag of a second and no gap.

**Cause.** A restart read only the headers since the last checkpoint. Nothing ever looked at the bases, or at older segments, and each write made any folder that was missing.

**Fix.** `archivecheck.go` runs four checks for as long as the archiver does.

| check | rests, for each second that it takes |
| --- | --- |
| The label is there, and so is every file of the newest instant | 20 s |
| So are the files of each earlier checkpoint | 100 s |
| The newest instant's files have their checksums | 2,000 s |
| So have all older files, with the bases that no checkpoint names | 20 s as it goes, and 2,000 s between passes |

A partition whose chain is broken is copied again. Status covers only what follows the last loss, and a restart finds that boundary again, so no format changed. `ready` waits for the first reading of the checksums. That runs beside the cuts, since before them it would turn each restart of a large archive into a gap.

Only a file at the top may make the folder. Without its label the archiver tells the nodes that nothing can be restored, and exits.

The first fix had no fourth check. It missed changed bytes in a file that only older instants need, and the loss of a base that was replaced between two checkpoints. That check reads one file at a time, so in a large archive a pass can take longer than `--keep`. Reading everything daily would cost many times the archiving itself.

**Cost.** Each start reads the newest bases and the segments after them before `ready`, and so does each `--once`. Instants from before a loss may be sound, and can still be restored, but status no longer lists them.

**Tests.** `TestArchiverIsReadyOnlyWithSoundFiles`, `TestStatusCoversNoInstantThatHasLostAFile`, `TestArchiverNoticesWhatOnlyOlderInstantsHaveLost`.
