# M12: the longest waiter was passed over

Found by the review of c65b260.

**How it showed.** A job that was pushed during a failover went to any of three waiters. And a block that pushed to two lists gave the first one to a later waiter.

**Cause.** Each waiter came back after a pause of its own, and the first to arrive took what was there. A block chose waiters key by key, without regard to what each would pop.

**Fix.** For 600 ms after a change of primary or an outage, the primary only gathers blocking pops, and then serves them by age (`replica/gathering.go`). No message can say that all have come, since nobody knows how many gateways have waiters. A pop that cannot wait has the gathered ones go first. And `allot` shares out all the keys of a block together, the longest waiter choosing first.

Waiters were still passed after long outages. An age stood still while its round lay in a paused node's socket, or was held there, so a later round now names the cluster's time at which its wait began. A waiter also goes straight back to a node that had held it, and a primary gathers after a pause of its own.

**Cost.** Jobs reach waiters up to 600 ms later after a failover or a move. A waiter that takes longer than that to return, as over a link that is still cut, can be passed (`TestOpenBugWaiterThatReturnsLateIsPassed`). So can one whose first round reaches a stalled primary together with a later one. [M22](M22.md) was a third cause, and [M27](M27.md) a fourth.

No primary can wait for every late waiter. One whose gateway is cut off looks like one whose gateway has died, even if waits were replicated. To keep a job for it would let the loss of one process stop the queue. Only the length of the wait is a choice.
A gateway that is stopped just after a pause of 3 s also ends its waits with errors, or out of order. The errors seem to come from the doubt about its users. That was not traced.
Nor was a swap of two waiters on each of two keys, with five copies, at the end of 14 s of overlapping cuts. One may have lain in `findPrimary` while the others returned.

**Tests.** `replica/gathering_test.go`, and `TestBlockingPops`, "a block that fills two lists serves the longest waiters".
