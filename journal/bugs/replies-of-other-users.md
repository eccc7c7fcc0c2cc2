# A user could read or forge another's stored reply

**Found by** a tester of users and secrets (a model).

**How it showed.** A user repeated another's `FCALL` under its kept ID, and got data that its own call was refused. A user with no commands at all sent a GiveUp with a block's fingerprint, and got the whole reply. With a Decide it stored a reply of its own making, so the real block was told that it had run.

**Cause.** The same commands got the same reply, on the grounds that they had been checked. But a script's commands are checked only as it runs, and a node sees only its own share of a block across slots.

**Fix.** From level 7 a record has an [owner](../owners-of-ids.md). A restricted user's script or step gets only that user's replies, and its reply goes to no other user.

**Cost.** A byte for each ID, and ten for one with such an owner. Such a request gets `IDREUSED` if another user retries it, or if its user has since been given or lost all permissions.

**Left.** The records of earlier levels have no owner, and answer any user who may use their ID.

**Tests.** `TestOnlyItsOwnUserGetsTheReplyOfAScript`, `TestARestrictedUsersStepNeitherReadsNorForgesAReply` and `TestRequestIDsGoByTheirUsersRights`.
