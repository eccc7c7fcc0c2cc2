# L39: walks at nodes failed after `tallow dev` had started again

**Found by** a tester, before any release had it. `DBSIZE`, `KEYS` and `FLUSHALL` got `ERR` for 15 s, and a `SCAN` of all nodes gave 271 of 100 keys.

**Cause.** [F2](F2.md)'s fix saw changes of hands. At the start, backups stood in for primaries that were on their way back, and a node stood in for those that had not yet registered.

**Fix.** From a restart until every partition has a leader, a stand-in refuses walks but leaves no trace (`server/tenure.go`). A node that starts so late that it is failed over still causes the refusals.

**Cost.** Slots that were fetched in that moment may lack a node. Only [B21](B21.md)'s check then fails the walk, and that needs the library's name.

**Test.** `TestWalksAreServedOnceARestartedClusterHasItsPrimariesBack`.
