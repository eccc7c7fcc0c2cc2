# V2: two tests of commands across slots had 30 s

**Found by** the review of c65b260.

**How it showed.** `COPY` and `RENAME` across slots were refused now and then on a busy machine, and their tests were given a longer timeout.

**Cause.** They make four commits in a row, and had 1.5 s for all of them. The stalls that were [traced](../block-coordinator.md#a-stalled-copy) were syncs of about a second on a shared disk.

**Fix.** They have 4 s, since [a resend is recognised](../resends.md).

**Tests.** `TestExpiriesOfFieldsGoWhereverTheirHashDoes` and `TestBitsSketchesAndPlacesCombineAcrossSlots`, on default settings.
