# S14: a change of users that its client gave up runs late (a limit, with a guard)

**Found by** reading the fix of [S1](S1.md), and shown by a tester. An `ACL SETUSER` that the network holds back arrives after the user has been made and deleted, and makes it again.
A paused server must not do the same. So a change of users counts as a plain write to every partition: it does not start more than 0.9 s after it arrived if its client has left, and its refusal stops the changes behind it.
The second half is what the attempt in the table below lacked.

**Cause.** A stock client's command names neither a time nor an edition, so the late copy is, byte for byte, a new change.

**Proof that no server can stop it.** Take two runs, in both of which a second client makes and deletes the user at noon.

| | X | Y |
| --- | --- | --- |
| 11:59 | A client connects and sends `ACL SETUSER`. A proxy takes both, and holds them. The client gives up | Nothing |
| 12:01 | The proxy connects, and passes the command on. It passes the hang-up on only after the reply | A client connects through that proxy, sends the same command, and waits |

Every process of Tallow gets the same bytes at the same times in both. It must make the change in Y, or `redis-cli` could never make a user again whom somebody had deleted. So it makes it in X.
The history stays linearizable, since a write without a reply may take effect at any later time. [L24](L24.md) differed: there the gateway made the extra copy.

**The guard.** Only the client can tell X from Y. `TALLOW EDITION` now gives it the users' edition, and gateways as well as nodes take `TALLOW IFUSERS`, which gateways already used on their own hop ([S1](S1.md)).
Every change makes a new edition, even one that alters nothing, so the late command fails. A request ID would do less: it stops a late copy only if the client has retried, and not if it has changed its mind.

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

**Tests.** `TestChangeThatWaitedAtAPausedServerDoesNotOutliveItsClient` and `TestDelayedChangeThatNamesAnEditionUndoesNoLaterOne`.

## Second reader

**The proof holds.** It needs only that the network may delay a command and the hang-up behind it, and that a command which is sent once must work. The limit in the guarantees claims no more. Every exact fix needs a word from the client, which is what `TALLOW IFUSERS` is.
