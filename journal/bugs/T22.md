# T22: during an upgrade, `restore --match` still deleted a live key

**The mechanism is gone.** [No cluster serves below level 5](../one-release-back.md), so the refusal and its test were deleted.

**Found by** the tester of [T1](T1.md).

**How it showed.** At feature level 4, a session was absent when the plan was made. While the command waited for its yes, the old value expired and a client wrote a new one. That was deleted, and the command printed `restored 1 key`.

**Cause.** Below level 5, only keys that existed at the plan were refused.

**Fix.** Below level 5, a value that expires is restored only under `--prefix`, whose names no client writes.

**Cost.** Until the upgrade is finished, a deleted key with an expiry takes `--prefix` and a `RENAME`.

**Tests.** `TestExpiringValueReplacesNoKeyBelowLevel5`.
