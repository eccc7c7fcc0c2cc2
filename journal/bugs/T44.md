# T44: a followed import fetched doubted keys one at a time

**Found by** a tester of the fix for [T35](T35.md), with no fault. After 30,000 hashes had expired by their last field at a Redis 8.8, the cutover took 47 s instead of 1.9 s. Nothing was lost.

**Cause.** Redis sends no `DEL` after such an `HDEL`, so each hash was in doubt. Each doubt took a round trip and a commit, and the cutover waits for them all.

**Fix.** Up to 1,024 small or absent keys are read in one pipeline, followed by the offset (`importer/recopy.go`). A cluster allows no block across slots, so this uses the audit's rule: a key that a command has named meanwhile does not count. Such a key, and a large one, is fetched in a block of its own, as before.

**Cost.** Redis still gets a few reads for each such hash. The same case took 6.1 s on a busy machine, where the unfixed build had not finished after 90 s. The lag in the log does not count doubts.

**Test.** `TestFollowFetchesSmallKeysTogether`.
