# T28: a hash from 0.3 kept its version as a field expired

**Found by** a tester of the operator's tools, at 26c1c9ec.

**How it showed.** After the upgrade, `IFVERSION` passed although a field had expired, if release 0.3 had last written the hash.

**Cause.** The fix of [L11](L11.md) sets versions aside as a hash is written, so an older hash had none.

**Fix.** A partition sets 2^26 versions aside as it leaves level 4, and keeps the last in its settings. Every older hash has that version, less its fields that are still to expire.
Counting up from the hash's own version would need its number of fields at some agreed moment, and replicas sweep at their own pace.

**Cost.** Every hash's `VERSION` rises once with the level, so a guard that spans that moment fails once. `WRITEVERSION` stays. An old hash's version stands still while over 67 million of its fields have an expiry.

**Test.** `TestFieldThatExpiresRaisesTheVersionOfAHashFromLevel4`.
