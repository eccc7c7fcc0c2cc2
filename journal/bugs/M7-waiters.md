# M7-waiters: waiters stayed at a frozen primary

Found by the review of c65b260.

**How it showed.** For two seconds after a failover, waiters at the gateway missed their data, lost their places, or got `CLUSTERDOWN`.

**Cause.** A round ended only when its link fell silent. A gateway that had nothing but waiters did not even ask for news.

**Fix.** Rounds leave a node when the routes do. While any wait, the client watches another replica of their partition (`driver/waitsites.go`).

**Cost.** Up to one more connection to each node.

**Tests.** `TestWaiterLeavesAPrimaryOnTheNewsOfItsBackup`, `TestWaitersFollowTheirPartitionUnlessTheyHaveHungUp`.
