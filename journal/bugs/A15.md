# A15: `recover` forced a second time, from the copy that it had just begun

**Found by** a tester. The only survivor was killed while it copied the partition to a spare. `recover` forced the partition again,
from the spare, and the survivor's data was replaced when it returned. 260 of 8,000 keys were left, with exit 0.

**Cause.** The command looped until the partition served, and forced from whatever was best at the moment. The operator had accepted one
particular loss, but nothing recorded which.

**Fix.** The command first makes a plan: for each partition the copies to go on from, and the members whose writes are lost (`admin/loss.go`).

- It forces only while those copies are present on the same folders, and the in-sync set and generation are the plan's. So it forces once at most.
- The order names the copies. The controllers refuse it if one has gone, or a returning replica has yet to answer. That covers an order that
  arrives late. Orders of release 0.1 name none, and replay as they did.
- A second run would have made the same mistake, and so would a first one whose survivor crashed just after the dry run. So no run goes on from
  copies that are all empty, old or newly begun while any other replica is absent or damaged.
- If a copy fails meanwhile, the command says so and exits with 1.
- The dry run and the real run are two processes, and a whole copy may die between them. So each run leaves the controllers [a note](A32.md) of what it
  showed. If the loss has grown, the next run shows that and stops, and only a further run accepts it.

**Cost.** To give up a partition's data altogether, all its nodes must be started, on empty folders. One used to be enough.

**Tests.** `TestRecoveryNeverGoesOnFromTheCopyThatItBegan`, `TestRecoveryIsRefusedOnceItWouldLoseMore`, `TestWhatARecoverySays`, `TestLossThatGrewSinceTheDryRunTakesASecondRun`.
