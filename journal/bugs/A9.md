# A9: import overwrote writes, and passed stale copies

**Found by** a tester. It overwrote a score that a client had added meanwhile, called a cut-off replica's data verified, kept deleted keys after its own advice of `--replace`, and thawed boards.

**Cause and fix.** [backup.md](../backup.md#beside-writers) has them: the final write carries `IFVERSION`, extra keys fail, a replica must hear its primary, and freezes are copied.

Trying its neighbours found two more ways for a stale copy to pass:

- Writes during the comparison were excused if another database had keys. They now always fail the import, since nothing says whose they were.
- A save resets the source's count of changes, so writes that were all saved went unseen. The comparison is now made again after a save.

**Cost.** One database of a server whose others are being written to is copied, but never with exit status 0.

**Not covered then.** Another Tallow has no count of changes. [T14](T14.md) goes by its versions.

**Tests.** `TestImportKeepsAWriteMadeBesideIt`, `TestStaleCopyNeverPasses`, `TestImportFromAReplicaThatHearsItsPrimary`, `TestImportCopiesFreezesAndRespectsThem`, `TestWritesToTheSourceAreNotExcused`.
