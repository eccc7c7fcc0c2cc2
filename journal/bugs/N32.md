# N32: subscriptions change places with calls in Node

**Found by** a tester of the clients. After a reconnection, an ioredis client with a pending `BLPOP` heard nothing, and one that had unsubscribed meanwhile went on hearing. In node-redis a `subscribe` passed earlier calls, which then failed in RESP2.

**Cause.** ioredis restores its subscriptions by its public methods, so the adapter lined them up behind the program's calls. node-redis subscribes without `sendCommand`, so the adapter never saw that.

**Fix.** As ioredis gets ready, the adapter counts the commands that will restore its subscriptions, and lets those through. node-redis's twelve methods for subscriptions take their turn like any command without a key.

**Cost.** None.

**Test.** `TestRules`: "subscriptions are restored ahead of a wait" and "a subscription waits for the calls before it".
