# U40: on a slow machine, a node stopped before its clients had left

**Found by** CI at a load of about 500 on 32 cores. In `TestRollingRestartShowsAStockClientNoError`, go-redis reported "connection refused" for a node that had just stopped.

**Cause.** After its handover, a node stayed until it had redirected nobody for 300 ms. That handover had taken 5.4 s, and the node was gone 350 ms after its last partition had a new primary.
Clients that wait for such slow commits may not ask for that partition in 300 ms, and so keep their old map.

**Fix** (`node/retire.go`). The quiet time is twice as long as the handover took, from 300 ms up to 8 s. It ends as soon as no client is connected.

**Cost.** A stop whose handover took over 150 ms takes longer, by 8 s at most.

**Left.** This narrows the race and does not close it. The protocol has no way to tell a client of a move before it asks, so one that leaves a partition alone for the whole time still meets a closed port, and depends on its own retries.

**Tests.** `TestClientsGetLongerToLeaveAfterASlowHandover`, and `TestOpenBugIdleClusterClientMeetsAClosedPort` for what is left. That runs go-redis on its defaults and watches for the refused dial.
Its first form allowed one retry and waited for the error. It passed by chance in CI, since the retry races with go-redis's reload of its map from a random node.
