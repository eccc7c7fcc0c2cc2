# T18: `import --follow` stored other members for a geo search

**Found by** a tester.

**How it showed.** `GEOSEARCHSTORE ... COUNT` among members at equal distances stored other ones than the source had, and the import exited with 0. So did `ZRANGESTORE` with a negative offset.

**Cause.** As in [T8](T8.md), the command was run again in Tallow. Valkey counts a negative offset from the end, but only in a large set.

**Fix.** Both results are fetched from the source.

The tester also traced an import that ended with `RENAME: no such key`. A `BITFIELD` whose every write fails with `OVERFLOW FAIL` creates or pads its string, and Valkey 9.1 tells no replica. I confirmed that with a real one. No follower can learn of it, so the manual names it, and only `--verify-for 0` is sure to find the padding.

**Cost.** A `DUMP` for each such result.

**Tests.** `TestFollowStoresTheSourcesOwnRanges`, `TestFullComparisonFindsWhatTheSourceNeverSent`.
