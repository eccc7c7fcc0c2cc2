# Wide damage to the log's last write passes for a tear

Open. Admitted in [One write](../one-write.md), and listed by a reviewer (a model).

**How it shows.** A commit is one write, with both of its copies. If a node crashes within 200 ms of it, before the row has it, and one stretch of damage takes both copies, the start finds a torn write. Unless the node's mark or its peers show the loss, it counts as whole. The write is lost only if its other holders lose it too.

**Why it stays.** No single write can prove that it was completed once all of it is gone. A second one, far from the first, would be on the path of every commit, which is what the ring removed. That was not tried.

**Test.** `TestOpenBugDamageToBothCopiesPassesForATear`.
