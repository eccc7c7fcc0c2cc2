# A18 and A27: failed reads passed for damage

Found by testers. One failed read, or a want of descriptors, during a compaction made two or three replicas set their intact stores aside together (A18).
So did 300 ms of `EIO` on all nodes (A27), which the first fix for [D14](D14-files.md) had brought in.

**Cause.** Pebble marks any error in a merge as corruption, and the node believed it. For `EIO`, the proof was one more read, a few milliseconds later.

**Fix.** An error that the system gave is never corruption. And no error in a running node gives anything up: it notes a suspicion, and starts again.
That start compares every file with [its fingerprint](A19.md), and only what fails there twice is damaged. A file that cannot be read is waited for: 10 s if the controllers
say that all the node's partitions serve without it, and otherwise 10 minutes. [Damage](../damage.md) has the design.

**Cost.** A suspicion costs one read of the whole store. A node with a bad sector is away for 10 s longer.

**Tests.** `TestFailedReadInACompactionIsNotCorruption`, `TestSpellOfReadErrorsIsWaitedOut`, `TestOnlyWhatFailsTwiceIsMended`, and the case `read_error_passes_for_damage`.
