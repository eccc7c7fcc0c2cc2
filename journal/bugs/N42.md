# N42: a paused server ran what its client had given up, after a reset or a late command

**The mechanism is gone.** No hang-up is timed, and no freeze detected. Under [the contract](../contract.md), a write's age decides whether it still runs.

**Found by** a tester. It showed as [N41](N41.md) did, for a client that closes by a reset, as Jedis does, or shares its connection, as ioredis does.

**Cause.** The kernel does not time a reset, and times only the last of the unread bytes.

**Fix.** A server notices that it has been frozen (`conn/pulse.go`). If it then finds a hang-up that the kernel can't time, on a connection that has had a reply before, it drops the input (`mayHaveLainUnread`).

**Cost.** Such a client may really have sent and hung up at once. Its writes, which nobody acknowledged, are then dropped. Running them with a notice was weighed, but the resend may have run at another gateway by then.

**Still open.** That cost breaks the promise that writes sent right before a hang-up run. A tester sent `PING`, then three `INCR`s one by one to a gateway that was paused for 0.5 s, and closed. None ran, and on c65b260 all did.
They do run after a pause of 0.1 s, in one send, or without the `PING`. Undoing the fix would bring back lost jobs and double counts, which is worse. `TestOpenBugWritesSentRightBeforeAHangUpAreDroppedAfterAFreeze` shows it.

**Test.** `TestInputThatMayHaveWaitedOutAFreezeIsDropped`.
