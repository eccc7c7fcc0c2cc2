# U16: keys stay locked behind one cut link

**Found by** the review of c65b260.

**How it showed.** A gateway died in mid-block while the link between two primaries was cut. Seven of 16 keys stayed locked until it was mended, though both partitions served.

**Cause.** A sweep dialled only the primary that it had to ask.

**Fix.** From level 5, if that dial has not opened within 100 ms, the sweep also tries through two of that primary's backups, and takes the first link that opens. They only pass frames on. The keys were then free a second after the gateway died.

**Cost.** Two spare dials when the direct one is slow.

**Test.** `TestAbandonedLockIsFreedWhileItsNodeIsCutFromThePivots` in `internal/testing/faults`.
