# L29: subscribers stayed deaf after an outage

**Found by** a tester of [U18](U18.md) and [S11](S11.md). With every node down for 20 s, an ioredis subscriber at a gateway never got another message. With release 0.3 it did.

**Cause.** A subscriber that may miss messages is now closed ([M5](M5.md)), and its next `SUBSCRIBE` got `CLUSTERDOWN`. ioredis restores only the topics that its last connection had confirmed.
And a `SUBSCRIBE` that was refused because the users were in doubt left its connection open, which was M5 again.

**The first fix** went by `CLIENT SETINFO`: ioredis was closed without the error, and redis-py's `SUBSCRIBE` waited at a gateway. So forks of ioredis, and clients that give no name, stayed deaf.

**Fix.** Every library gets the same. An error is the one answer that some can't bear, so there is none. At a gateway the subscription waits for as long as its client stays, unconfirmed. A node can't tell an outage from being cut off alone, when another node could serve. So it closes the connection without a reply, which every library takes for a server that is down.

**Cost.** A subscriber stays at a gateway that is cut off, where go-redis used to leave after 8 s.

**Tests.** `TestSubscriberRefusedInDoubtIsMadeToAskAgain` in `internal/front/server`, and `TestASubscriberAtAGatewaySitsOutAnOutage` in `internal/testing/queues`.

**Still open.** With a password, a login that comes once the gateway is in doubt of its users still fails, and redis-py's `listen()` raises that.
