# S14: a change of users that its client gave up runs late (open)

**Found by** reading the fix of [S1](S1.md), and shown by a tester. An `ACL SETUSER` that the network holds back arrives after the user has been made and deleted, and makes it again.
A paused node is not enough: in 8 tries it saw the client's hang-up when it woke, and dropped the command.

**Cause.** A stock client's command names neither a time nor an edition, so the late copy is, byte for byte, a new change.

**Why no server can fix it.** Take two histories. In one, a client sends the change and gives up, and the network delivers it a minute later, with the hang-up later still. In the other, the client sends it after that minute, and waits.
The server sees the same bytes at the same times, and must make the change in the second. So it makes it in the first. A write without a reply may take effect at any later time, so the history stays linearizable.
Only the client can tell the two apart, by naming an edition with `TALLOW IFUSERS`, as gateways do on their own hop. [L24](L24.md) differed: there the gateway made the extra copy.

**Test.** `TestOpenBugChangeThatItsClientGaveUpRunsLate`.
