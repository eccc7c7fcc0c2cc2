# T4: a field that expired during an import stayed for good

**Found by** the review of c65b260.

**How it showed.** With all writers stopped and fields expiring, every import ended in `DIFFERENT`, and left those fields in Tallow without an expiry.

**Cause.** A field that went between `HSCAN` and `HPEXPIRETIME` got the answer -2, which was taken for -1.

**Fix.** Absent is a state of its own ([T3](T3.md)). Such a field is deleted in the block that writes the key, or from its draft.

**Cost.** None.

**Tests.** `TestFieldThatExpiresAsItIsReadDoesNotStay`.
