# T41: an export to Valkey failed on some streams

**Found by** a tester, after an import from Redis 6.2. Every `export --to` ended with an error, and nothing was lost.

**Cause.** Valkey makes only an existing entry pending, so a deleted one got a stand-in among the others. The stream's state was set while those were there. Valkey refuses a count of entries added that is below the length, and a last ID below the top entry.

**Fix.** The groups are made first, on stand-ins alone. Those are trimmed, and then come the entries and the state (`streamFiller` in `importer/tovalkey.go`).

**Cost.** One more short `XADD` for each pending entry that exists.

**Test.** `TestExportOfStreamsWhosePendingEntriesHaveGone`.
