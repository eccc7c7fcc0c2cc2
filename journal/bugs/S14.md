# S14: a change of users that its client gave up runs late (open)

**Found by** reading the fix of [S1](S1.md), and shown by a tester. An `ACL SETUSER` that the network holds back arrives after the user has been made and deleted, and makes it again.
A paused node is not enough: in 8 tries it saw the client's hang-up when it woke, and dropped the command.

**Cause.** A stock client's command names neither a time nor an edition, so the late copy is, byte for byte, a new change.

**Why no server can fix it without refusing valid changes.** Take two histories. In one, a client sends the change and gives up, and the network delivers it a minute later, with the hang-up later still. In the other, the client sends it after that minute, and waits.
The server sees the same bytes at the same times, and must make the change in the second. So it makes it in the first. A write without a reply may take effect at any later time, so the history stays linearizable.
Only the client can tell the two apart, by naming an edition with `TALLOW IFUSERS`, as gateways do on their own hop. [L24](L24.md) differed: there the gateway made the extra copy.

**The argument under attack.** Its weak step is "must make the change". A server may also refuse, or ask back.

| option | verdict |
| --- | --- |
| Refuse a change if its user has changed since the connection's last reply | It stops the tested case. It misses a connection whose opening is delayed with its command. And it refuses a valid change on any idle connection, such as a pool's, after one on another. Valkey makes that change |
| Also refuse each connection's first change, unless a round trip has been proved | Complete, but `redis-cli ACL SETUSER` would never work |
| Send a byte, and wait for TCP to acknowledge it or reset | A proxy acknowledges for a client that has left, and a client may give up without closing. In RESP2 that byte would also fix the reply's type |
| Have a grant on such a connection wait 250 ms, and drop it if its client has hung up (c83de6d1) | It was built, and stopped the tested case in 10 tries of 10. But a tester sent the documented change of a password and hung up: the new one was dropped, the old one removed, and the user had none. It was taken out |
| Have the controllers give the change a ticket or a deadline | A server can ask for one only when the command arrives, which is after the delay |
| Judge the delay by TCP's timestamps | Each retransmission and each proxy renews them |

So a fix exists only at the price of errors for correct programs on a sound network.
**No promise is broken.** Every `OK` was true when it was sent, and the late change is one that an authorised client sent once, and that runs once. Valkey does the same.

**Test.** `TestOpenBugChangeThatItsClientGaveUpRunsLate`.
