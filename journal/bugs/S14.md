# S14: a change of users that its client gave up runs late (open)

**Found by** reading the fix of [S1](S1.md), and shown by a tester. An `ACL SETUSER` that the network holds back arrives after the user has been made and deleted, and makes it again.
A paused node is not enough: in 8 tries it saw the client's hang-up when it woke, and dropped the command.

**Cause.** A stock client's command names neither a time nor an edition, so the late copy is, byte for byte, a new change.

**Test.** `TestOpenBugChangeThatItsClientGaveUpRunsLate`.
