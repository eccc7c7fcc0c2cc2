# Q2: an element that was popped for a client that had hung up was lost

Found by the developers of blocking pops.

**How it showed.** A client hung up while its blocking pop committed, and the primary was replaced. The element was gone.

**Cause.** Only that node knew that the element was to be pushed back, and it could no longer write.

**Fix.** The pop is [provisional](../provisional-pops.md). A deposed node takes its verdict to the next primary (`node/verdicts.go`). That page shows why the element is still lost if the node dies, or stays away for over a second while others want the key.

**Still open** (`TestOpenBugGatewayThatFreezesWithAJobLosesItIfItsWorkerLeaves`). Two runs of 100 s of overlapping faults lost 5 jobs. Each was pushed within 0.4 s before all nodes were killed, to a queue whose workers were connected to a node.
Five later runs, on three and five copies, lost 9. Each was pushed within 0.6 s before a process of its workers' kind, node or gateway, was killed. They were matched by time only.

**Cost.** See that page.

**Tests.** `TestEachJobIsReceivedOrRemains`, whose pause and cut replace the test of the open bug.
