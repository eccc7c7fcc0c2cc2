# S4: no user could change under a replacement controller

**Found by** the review of c65b260. Every change got `CLUSTERDOWN` or `UNKNOWN`, under `HEALTHY`.

**Cause.** A node sought the leader only among its `--controllers`. So did `othersServe`, for a damaged node.

**Fix.** Both add the controllers of the saved map.

**Cost.** None.

**Test.** `TestUsersChangeUnderALeaderThatTheNodeDoesNotList`.
