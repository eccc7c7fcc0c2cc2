# T20: a restore's draft failed an export

**Found by** a tester.

**How it showed.** For ten minutes after a `restore --match` of a large stream was killed, every export failed on its draft. Drafts of other types were exported as data.

**Cause.** The export took every name that a scan gave.

**Fix.** Exports, imports from a Tallow and the search for extra keys pass over the drafts of restores and imports. They go by the whole form of the name, so a user's key that only shares the prefix is still carried.

**Cost.** None.

**Tests.** `TestExportLeavesOutDrafts`.
