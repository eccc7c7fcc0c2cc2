# Large values and tiny commands passed the bounds on memory and time

Found by testers.

| how it showed | cause | fix |
| --- | --- | --- |
| `SCAN`, and the expiry of large strings, held a node for seconds | A string shared one record with its header | One above 32 KiB is in chunks of its own |
| `HRANDFIELD` read 18 GB for 60 names | Each pick walked the hash from its start, on the core | One pass finds all picks, and pauses. Values that are not asked for are neither kept nor charged |
| A block of two million small commands took gigabytes | Only its bytes counted, and not its decoded form | That counts in the buffers for clients as the block is queued |

**Tests.** `TestExpiryAndDeletionOfLongStringsLeaveTheirBytesOnDisk`, `TestPicksOfNamesAreNotChargedForTheirValues`, `TestBlockBeyondTheBudgetIsRefused`, `TestEveryCommandKeepsItsTurnsShortAndItsHeapWithinTheLimit`.
