# Keys with long names stopped a partition's expiry events

**How it showed.** 600 keys with names of 65,000 bytes expired together, on nodes of 128 MiB. None was told, and neither was any later expiry in their partition. It was never released.

**Cause.** A reap named up to 512 keys, whatever their size. It passed the memory that a call may use, was undone, and the next search found the same keys.

**Fix.** A search also stops at 256 KiB of names. With the values that are told, a reap is then charged about 9 MiB at most, and the least limit is 34 MiB.

**Test.** `TestKeysWithLongNamesAreReapedWithinACallsLimits`.
