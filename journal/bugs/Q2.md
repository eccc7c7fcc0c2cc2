# Q2: an element that was popped for a client that had hung up was lost

Found by the developers of blocking pops.

**How it showed.** A client hung up while its blocking pop committed, and the primary was replaced. The element was gone.

**Cause.** Only that node knew that the element was to be pushed back, and it could no longer write.

**Fix.** The pop is [provisional](../provisional-pops.md). A deposed node takes its verdict to the next primary (`node/verdicts.go`). That page shows why the element is still lost if the node dies, or stays away for over a second while others want the key.

**Second fix.** A review found three losses that no argument covered: a gateway that died before its take committed, one that had frozen before the push, and the sweep after a minute of a take that nobody waited for.
The primary now [holds each reply](../released-replies.md) until its owner has answered and a backup has heard, and withdraws a take that was never released. That also covers a primary that dies with its own clients' takes in its log.
A released take stays open for as long as nobody wants its key.

**What is left.** An owner that fails within its last round trip, or during the commit together with other replicas. That page has the proofs, and the checker's counts, which have hardly fallen.

**Cost.** See that page.

**Tests.** `TestEachJobIsReceivedOrRemains`, `TestFrozenGatewayKeepsNoJob`, `TestJobRemainsIfItsOwnerIsKilledBeforeTheCommit`, `replica/offers_test.go`. `TestOpenBugOwnerThatFailsInItsLastRoundTripLosesItsJob` shows what is left.
