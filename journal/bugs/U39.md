# U39: a push got `UNKNOWN` because a later write had failed

**Found by** CI, where `TestLargeCollectionsMatchValkeyUnderRandomFaults` failed once.

**How it showed.** Disks were low, and every node crashed. Through the gateway, an `SMOVE` got `UNKNOWN`, with "an earlier request was refused" as the reason. No earlier one had been.

**Cause.** A command that hands over work must not pass a write that got `OOM`. The driver checked that each time it sent one, against the latest failure of the whole pipeline.
So when a push had to be sent again, a write behind it that had meanwhile been refused counted against it. We found this by reading the code, and then forced that order with a fake node.

**Fix** (`driver/order.go`). A failure marks the requests behind it, and those that come later. It costs one walk of the queue for each `OOM`.

**Test.** `TestPushIsSentAgainAlthoughALaterWriteHasFailed`.
