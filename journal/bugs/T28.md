# T28: a hash from 0.3 kept its version as a field expired

**Found by** a tester of the operator's tools, at 26c1c9ec.

**How it showed.** After the upgrade, `IFVERSION` passed although a field had expired, if release 0.3 had last written the hash. `WATCH` was sound.

**Cause.** The fix of [L11](L11.md) sets versions aside as a hash is written, so an older hash has none.

**A fix that was undone.** In 4501586c a partition set 2^26 versions aside as it left level 4, and every older hash counted up to the last of them.
So every hash's `VERSION` leapt with the level, whether or not it had an expiring field. A guard that spanned that moment failed on unchanged data, and `TestUpgradeRollsAndCanBeUndone` failed in about half its runs.

| option, judged by reasoning | why not |
| --- | --- |
| Leap only if the hash has expiring fields | Replicas sweep at their own pace, and a sweep by 0.3 leaves no trace, so they would disagree on which hashes those are |
| Count up from the hash's own version | The next numbers may have been given out, and replicas don't agree on how many fields have gone |
| Log a write to each such hash after the upgrade | It takes a walk over all keys, and leaves the bug until the walk has reached the hash. Not tried |

**Fix.** The partition still sets versions aside as it leaves level 4, now 2^30, and it also notes its time. A hash leaps into them only when settling takes out a field that expired after that time.
The leap is kept in the header, like that of any write. Every replica still has such a field when the level rises, so they agree however far each has swept.
The first row above had asked which hashes have expiring fields. The right question was which have lost one since.

**Cost.** Two varints in the settings, and new versions are 2^30 higher after the upgrade. An expiry before the level rises still leaves the version alone, as entries of level 4 must replay.

**Tests.** `TestFieldThatExpiresRaisesTheVersionOfAHashFromLevel4`, and `TestLevel5ChangesNoVersion` against a needless leap.
