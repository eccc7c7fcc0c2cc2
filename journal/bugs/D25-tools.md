# D25: a backup gave up despite progress, and import could not pass a large member

Both were **found by** a tester.

**Backup.** `--patience` ran from a partition's first failure, so the time spent copying from the next primary counted as failing, and a second failover ended the backup.
A stream that breaks now starts the time anew. After 20 breaks it no longer does, or a stream that always breaks at one place would be read for ever.
Test: `TestTimeSpentCopyingIsNotFailing`.

**Import.** A member too large for Tallow stopped its key's copy. The comparison then saw that the key was absent, read no further, and called it `DIFFERENT`, which no flag accepts.
It now reads the rest of a key that differs, and finds the reason. That costs one more reading of such keys. Test: `TestLargeMemberOnALaterPageIsSkipped`.
