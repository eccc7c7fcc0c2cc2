# L29: subscribers stayed deaf after an outage

**Found by** a tester of [U18](U18.md) and [S11](S11.md). With every node down for 20 s, an ioredis subscriber at a gateway never got another message. With release 0.3 it did.

**Cause.** A subscriber that may miss messages is now closed ([M5](M5.md)), and its next `SUBSCRIBE` got `CLUSTERDOWN`. ioredis restores only the topics that its last connection had confirmed.
And a `SUBSCRIBE` that was refused because the users were in doubt left its connection open, which was M5 again.

**Fix.** That refusal closes the connection too. ioredis is closed without the error, since it does resend a command that has had no reply.

**Cost.** ioredis sees only lost connections during the outage. It is known by `CLIENT SETINFO`, so `disableClientInfo` defeats this.

**redis-py.** Its `listen()` raised the `CLUSTERDOWN` after 8 s, where in 0.3 it sat out the outage. A gateway now lets its `SUBSCRIBE` wait for as long as the connection lasts. Closing it without a reply would only use up its retries.
So it stays at a gateway that is cut off, unconfirmed. A node still refuses it, since a cluster client can turn to another. With a password, a login that comes once the gateway is in doubt still fails, as after a silent cut.

**Tests.** `TestSubscriberRefusedInDoubtIsMadeToAskAgain` in `internal/front/server`, and `TestASubscriberThatStopsAtAnErrorSitsOutAnOutage` in `internal/testing/queues`.

**Still open.** redis-py gets the error at a node, which `TestOpenBugSubscriberAtANodeGetsAnErrorInALongOutage` shows. A node can't tell an outage from being cut off alone, and there a wait would leave the subscriber deaf while other nodes serve.
