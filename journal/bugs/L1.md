# L1: a write just after the `COPY` of a large hash with expiring fields was lost

**Found by** the review of c65b260. With no fault, an `HSET` vanished at the field's old expiry. After an `HDEL` the whole key could vanish, `HLEN` was -7, and a backup never ended.

**Cause.** Such a hash has three generations, and so its copy has three jobs. `findNeeds` waited for the first. `Fetch` then read a field's expiry from Pebble before its job had written it, and cached it as absent. The write left the expiry's records behind. `Tx.WhenWritten` also let the reply go after the last job, which need not end last.

**Fix.** The rule is now in `records`, for every type. `Fetch` waits for any job that writes what it is asked for, as a `Tx` already did. The two readers that cannot wait, `Partition.Capture` and `loadFilter`, check it as an invariant. The reply waits for every job.

**Stored damage.** A snapshot's walk now counts fields and expiries. If a header has too few fields or too many expiries, the primary logs a recount, at level 5, and each replica mends its own copy. It is logged so that replicas which share the damage change at one position. A scan of all hashes at the upgrade was rejected, since it would hold every partition.
A hash with fewer records than its header is not recounted: this bug never does that, and a recount would hide a real loss.

**What cannot be mended.** A field that kept its old expiry through an `HSET` looks like one that was meant to have it. A key that has vanished is gone. If only backups are damaged, the audit treats them as any other difference.

**Also found.** Two copies that could not be read through both voted zero in an audit, and so outvoted the sound one. They now have one vote between them.

**Cost.** A write to such a copy waits for all three jobs.

**Tests.** `TestNothingIsFetchedOfAGenerationUntilItIsWritten`, `TestAReplyWaitsForEveryCopyOfItsEntry`, `TestRecountMendsAHashWithStrayExpiries`, `TestBackupAfterTheUpgradeMendsCopiedHashes` and `TestCopiesThatContradictThemselvesOutvoteNobody`.
