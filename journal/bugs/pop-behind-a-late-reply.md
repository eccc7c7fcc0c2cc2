# A pop started while an earlier reply was still kept back

**Found by** a tester who followed the leads of others (a model).

**How it showed.** A worker pipelined a match, a `DEL` with a keyspace event, a block that publishes or `UNSUBSCRIBE`, and then `LPOP`. A frozen node elsewhere kept the first reply back, the worker gave up, and its job was gone.

**Cause.** A pop waited only for commands to other partitions, since its own partition keeps order. But those replies depend on other nodes too, and `UNSUBSCRIBE` was not listed as under way at all.

**Fix.** A pop waits for every earlier reply except those of its own stack (`isOrderedBehind` in `pipeline/order.go`). A drain, which keeps all replies, lets those up to a pop's leave.

**Cost.** One more commit for a pop that is pipelined behind a write of its partition. One connection made 290 to 460 pairs of `RPUSH` and `LPOP` a second, against 420 to 720 in 0.5.0, on a very busy machine. That includes the cost of releasing pops one at a time.

**Test.** `TestPopWaitsForEveryEarlierReply`, `TestDrainKeepsNoPopsReply`, and rule 3 in the pipeline's simulator.
