# D40: overlapping `COPY`s stopped a stripe's write-back

**Found by** a tester. While three clients each repeated a large `COPY`, `tallow backup` gave up after 137 s, an emptied node was not refilled, and replaced copies piled up on the disk.

**Cause.** A stripe counted the copies that held it, and let nothing through until that was zero. So a layer or a snapshot waited for copies that began after it.

**Fix.** Copies and waiting tasks are in one queue, and each task waits only for the copies ahead of it. The backup now takes 4 s, as with one client.

**Test.** `TestCopyHoldsBackNothingThatCameBeforeIt`.
