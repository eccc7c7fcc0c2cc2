# U32: a delete behind a stopped script gets `OOM` on empty disks

**Found by** a tester of the claims of [D54](D54.md). It was never released.

**How it showed.** One client's scripts kept meeting a limit, while six others sent `DEL`, `ZREM` and `LPOP` to the partition. After eight such scripts, five of those writes had got `OOM a disk of the partition has no room for the result`.

**Cause.** Such a script stops its partition as an exceeded grant does, and the first write that is skipped behind it is started again. The primary had that write claim disk space. It needed none, and a claim of nothing stands for one that does not fit.

**Fix.** Only a write that has itself needed space makes a claim (`restartOverGrant` in `repl/replica`).

**Cost.** None.

**Test.** `TestWriteSkippedBehindAStoppedScriptClaimsNothing`.
