# A19: damage that passed for intact

Found by a tester. A flipped bit in Pebble's `MANIFEST` rolled a store back in silence. A blob file from an older copy served other keys' values; a refill spread them, and the audit then outvoted the right replica.

**Cause.** Pebble takes a bad record for the end of its manifest. A block's checksum does not say which file it belongs to. The audit counted a copy and its source as two votes.

**Fix.** A chain now runs from the controllers to each file.

| link | how |
| --- | --- |
| controllers to log | the marks and runs, as before ([A5](A5.md)) |
| log to store | each flush has a stamp, which the log notes; a store that lacks it is older, a fork or a stranger's |
| store to files | an inventory of fingerprints, saved before the manifest can name a file |

A start reads only the files whose size or time has changed, and so does a read of a file that is open. Each copy also remembers its origin, and copies of one origin have one vote until three machines have agreed.

**Cost.** Two more syncs for each flush or compaction, a checksum of what they write, and an `fstat` for each cold read. The first start on an old or copied folder reads the whole store.
Between a refill and the next audit, one drifted replica may give a tie, which `status` reports and an operator must settle.

**Not chosen.** File numbers that never repeat would miss a file that is renamed. A checksum of a file's two ends would miss two flushes that differ in one value.

**Tests.** `TestDamageToAnyFileIsHarmlessOrFoundAtTheStart`, `TestFileOfAnotherStoreIsFound`, `TestOnlyTheStoreThatTheLogKnowsOpens`, `TestOlderStoreBesideANewerLogIsNotUsed`,
`TestSegmentsOfTwoLogsAreNotMixed`, `TestACopyAndItsOriginHaveOneVoteInAnAudit`, and the cases `flipped_manifest_passes_for_intact` and `older_value_file_is_served`.
