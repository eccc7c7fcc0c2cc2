# M5: subscribers stayed deaf, with no error

**Found by** the review of c65b260.

**How it showed.** After a full restart with the gateway up first, go-redis never heard another message. Nor did any subscriber once the nodes had come back at new addresses.

**Cause.** A refused `SUBSCRIBE` kept its connection, and stock clients subscribe again only on a new one. A relay asked the routes only when no link was left, which never held while dials to silent addresses overlapped.

**Fix.** A refusal that may pass closes the connection. A relay that has lost most of a set closes its subscribers, and goes by the routes again. See [message-majorities](../message-majorities.md).

**Cost.** That connection's other subscriptions end too.

**Tests.** `TestASubscriberThatCanGetNoMessagesIsClosed`, `TestARelayFindsHubsThatHaveComeBackElsewhere` and `TestASubscriberThatMayHaveMissedAMessageIsEnded`.
