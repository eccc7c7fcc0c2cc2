# S12: a paused gateway's wait took a job for a revoked user

**Found by** reading the fix of [S7](S7.md), and shown by a tester. After `ACL DELUSER` had succeeded beside a paused gateway, that user's `BLPOP` got a job that was pushed later, and its `XREAD` a later entry.

**Cause.** A wait stands at its node under the gateway's user, and only the gateway ended it.

**Fix.** Once the leases have been waited out, a node ends every round of Tallow's own clients. A gateway begins the next only when it has reviewed the connection under users that are not in doubt.
Withholding the reply at the gateway would not have undone a `BLMOVE`.

**Cost.** Each change of users has every wait placed again, with its age.

**Test.** `TestWaitsOfAPausedGatewayGetNothingForARevokedUser`.
