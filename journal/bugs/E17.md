# E17: status exited 0 while a node was stopping

**Found by** a tester. A stop beside a slow reader took a minute. A script missed that the node's next start had failed, saw HEALTHY, and stopped another. No partition served once the first had exited.

**Cause.** Since [A48](A48.md) a stop can be long, and the node's replicas stay in sync meanwhile.

**Fix.** A node that holds replicas and is stopping is a problem.

**Test.** `TestStatusFindings`.
