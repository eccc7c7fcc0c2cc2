# ioredis lost its `WATCH` when an edge opened again

**Found by** a tester of the resting edges (a model).

**How it showed.** 60 ioredis clients with default settings each ran transactions, beside a second caller that updated the board. Their edge was starved, rested, and opened again. At that moment 16 of them committed over a deposit that had come after their `WATCH`, and 12 in a second run. None did when the edge began to rest, or without the second caller.

**Cause.** An open edge passes a connection on to a preferred one only once, since behind some NATs two edges would otherwise send it to and fro. The second caller's command got that one `MOVED`. A `WATCH` that had left before the library read it was then served at the old edge, and its block went to the new one. Any opening beside other edges could do this, but rests make those common.

**Fix** (`front/server/detours.go`). A `WATCH` has a passing of its own. The same runs then lost none.

**Cost.** Behind such a NAT, a connection gets one more redirect for each opening.

**Test.** `TestAllNodesShowAHostOneEdgeAndHostsUseThemAll`.

**What is left.** Other commands that are on their way behind that `MOVED` are still served, and so pass the one that got it. In these runs up to 10 clients read a score without their own update, which they had not awaited. [Leaderboards](../../docs/leaderboards.md#a-board-for-everyone) names that limit.
