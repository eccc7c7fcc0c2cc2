# T11: archives kept deleted values

**Found by** the review of c65b260.

**How it showed.** An archive that was begun after 300 profiles had been deleted held them all. Runs of `archive --once` never deleted anything. A killed archiver left the parts of an upload in its bucket.

**Cause.** A base was the raw snapshot, with every stored reply. Pruning and the renewal of bases both slept first, and `--once` ended sooner. Pruning listed only objects.

**Fix.** The command passes each base through `idtable.Redactor`, which keeps private requests but not their replies. No entry's outcome depends on a stored reply's bytes. The archiver prunes before anything else, `--once` goes on until the bases that are due have been renewed, and pruning aborts uploads that are not its own. A finished backup aborts those of its killed runs.

**Cost.** `--once` takes longer when bases are due. Without the rights to list and abort uploads, each pruning warns.

**Tests.** `TestBackupHoldsNoDeletedValueInAStoredReply`, `TestSingleRunsOfTheArchiverPrune`, `TestFaultsOfS3/upload-of-a-killed-archiver`.
