# T28: a hash from 0.3 keeps its version as a field expires (open)

**Found by** a tester of the operator's tools, at 26c1c9ec.

**How it shows.** After the upgrade, `IFVERSION` passes although a field has expired, if release 0.3 last wrote the hash. That is how 0.3 behaves, and the hash's next write ends it. `WATCH` is sound.

**Cause.** The fix of [L11](L11.md) sets versions aside as a hash is written, so an older hash has none.

**A fix that was undone.** In 4501586c a partition set 2^26 versions aside as it left level 4, and every older hash counted up to the last of them.
So every hash's `VERSION` leapt with the level, whether or not it had an expiring field. A guard that spanned that moment failed on unchanged data, and `TestUpgradeRollsAndCanBeUndone` failed in about half its runs.

| option, judged by reasoning | why not |
| --- | --- |
| Leap only if the hash has expiring fields | Replicas sweep at their own pace, and a sweep by 0.3 leaves no trace, so they would disagree on which hashes those are |
| Count up from the hash's own version | The next numbers may have been given out, and replicas don't agree on how many fields have gone |
| Log a write to each such hash after the upgrade | It takes a walk over all keys, and leaves the bug until the walk has reached the hash. Not tried |

**Tests.** `TestOpenBugAHashFromLevel4KeepsItsVersionAsAFieldExpires`, and `TestLevel5ChangesNoVersion` against the leap.
