# M4: a subscriber that changed nodes heard messages again

**Found by** the review of c65b260.

**How it showed.** A subscriber heard ten blocks' messages, subscribed at another node, and heard the last ones again after the next failover or move.

**Cause.** A new primary repeats its predecessor's messages, and only their age kept them from newer subscriptions. That was cut by 50 ms, left out the time on the way, and was nonsense at a node that did not know the time yet.

**Fix.** The second rule of [message-majorities](../message-majorities.md). A backup keeps the entry's time, and converts it only once it knows the cluster's.

**Cost.** A new primary asks the hubs once for each slot before it repeats. Whoever subscribed during the failover is closed if a message was still unsent.

**Tests.** `TestARepeatReachesOnlyThoseWhoWereOwedItAndLackIt`, and the rest of `internal/pubsub/logged_test.go`.
