# T24: `import --follow` ended on a command that fitted only the source's own result

**Found by** the tester of [T8](T8.md) and [T18](T18.md).

**How it showed.** A block stored a `SORT` with ties, or a `ZRANGESTORE` with a negative offset, and renamed the result. The import ended with `ERR no such key`.

**Cause.** Until the source's result had been fetched, later commands ran on Tallow's, which could be empty where the source's was not, or the reverse.

**Fix.** A key in doubt is deleted before each command that names it, and a command that names no other keys is left out. The fetch brings the outcome of them all.

**Cost.** Such a key is absent from Tallow until it is fetched, which is before the cutover.

**Tests.** `TestFollowTakesCommandsThatFitOnlyTheSourcesOwnResult`.
