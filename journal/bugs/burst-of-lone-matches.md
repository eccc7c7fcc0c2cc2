# A burst of matches that take turns is refused

Found by a tester of open shares (a model). It is open, and came with [the fix for matches that passed waiters](matches-pass-waiters.md).

**How it shows.** 32 workers waited on a list, and 500 connections each sent one match with `ZINCRBY`, `LPUSH` and `LTRIM`. On a very busy machine, 411 and 438 got `CLUSTERDOWN` in two runs, although the line kept moving. 0.5.0 refuses none, but runs them ahead of the workers. The same 500 in one pipeline were all served, and so were 1,500 at once with `GET` and `SET` of one player.

**Cause.** A gateway counts other blocks' ends as progress only until a block has its permit (`driver/throttle.go`). A block that waits at a key makes way after 100 ms, so the line forms at the key instead, where nothing counts.

**A possible fix.** Count the end of an earlier block that waited for the same key. Counting any block's would delay the answer in an outage of another partition.

**Test.** `TestOpenBugLineAtAKeyIsNoProgressForAMatch`.
