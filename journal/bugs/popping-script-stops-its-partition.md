# A script that popped stopped its partition for good

Found by a tester of the tools (a model). Release 0.4.0 does not have it.

**How it showed.** Three workers ran a script that popped a job and pushed it to a key which it did not declare. Three others popped from that key. Within a second the partition took no more writes, also after every client had left, and status said `HEALTHY`.

**Cause.** The script met the lock of a provisional pop on the undeclared key, which stops the log. The gate took that lock for a stack which the script could join, so the primary logged it again at once, ahead of the skipped verdict that would have freed the key. It met the lock again, thousands of times a second.

**Fix.** A pop that has met a lock joins no stack, and waits outside the log until that key is free (`Gate.judgeKeys`).

**Cost.** None that was measured.

**Tests.** `TestPopThatHasMetALockOnAnUndeclaredKeyWaitsForIt` and `TestScriptsThatPopAndPushToABusyUndeclaredKeyKeepMoving`.
