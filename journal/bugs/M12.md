# M12: the longest waiter was passed over

**The gathering and `allot` are gone,** and [one rule](../waiter-order.md) replaced them. That a waiter of another gateway can be passed is [a limit](../waiter-order.md#two-limits).

**A gateway's pops now wait for its waiters** (`driver/blocking_return.go`). They travel on another link, and used to pass a waiter that was on its way back to a primary. Now a pop or script is not sent until each older waiter of its slot is parked at the node that it would go to.
A node says nothing when it parks a round. So the gateway sends an `EXISTS` behind the rounds on their link, and only when a pop needs to know. That takes no new message, and works with nodes of 0.4.0.
The cost is a look at the slot's line for each pop, and up to 5 ms more once the waiters are back. The tests are `TestGatewaySendsNoPopUntilItsWaiterIsBackAtThePrimary` and `TestPopDoesNotPassAWaiterOfItsGatewayAfterAFailover`.

**Still open.**

| who passes the waiter | cure, judged by reasoning |
| --- | --- |
| A pop that was in doubt at the failover | It can't be held, since it may have locked the key that the waiter needs. The gateway would first have to ask whether it has run |
| A pop that is sent just as a round of two minutes ends | The node could keep the round's place until the next comes |
| A waiter of the other RESP version, a pop across slots, or a Go client's pop | One line for both versions, and the same wait for those pops. The Go client's would hold up other callers' requests |
| A later round, if it leaves before an earlier one's refusal is read, or its own refusal is read first. A checker has once seen a gateway's longest waiter served last of three, in 542 scenes, after all nodes had been killed and a gateway paused. That was not traced | Each round names the one ahead, and the core refuses it if it has refused that. `TALLOW AFTER` won't do: it would refuse the round for good after any later refusal in its partition |

A second look, by reading only, found none of these cures small, and built none.

| idea | why not |
| --- | --- |
| Send the next round before the last one ends | Two rounds under two IDs could each pop. The node would have to swap them in one step, which is a new message |
| Hold the gateway's pops as a round nears its end | A pop that was sent earlier can be delayed for any time, so that is a guess |
| One line for both RESP versions | A line has its order from its one link, and a link has one version. `XREADGROUP` and `BZPOPMIN` answer differently in the two |
| Hold a pop across slots as others are held | Its block has locked other slots by then, and the read that looks for a waiter waits for locks. Two such blocks could wait for each other |

**A move and the end of a round no longer cost a waiter its place,** since [the primary keeps it](waiter-loses-its-place.md). The table above still holds for a failover.

Found by the review of c65b260.

**How it showed.** A job that was pushed during a failover went to any of three waiters. And a block that pushed to two lists gave the first one to a later waiter.

**Cause.** Each waiter came back after a pause of its own, and the first to arrive took what was there. A block chose waiters key by key, without regard to what each would pop.

**Fix.** For 600 ms after a change of primary or an outage, the primary only gathers blocking pops, and then serves them by age (`replica/gathering.go`). No message can say that all have come, since nobody knows how many gateways have waiters. A pop that cannot wait has the gathered ones go first. And `allot` shares out all the keys of a block together, the longest waiter choosing first.

Waiters were still passed after long outages. An age stood still while its round lay in a paused node's socket, or was held there, so a later round now names the cluster's time at which its wait began. A waiter also goes straight back to a node that had held it, and a primary gathers after a pause of its own.

**Cost.** Jobs reach waiters up to 600 ms later after a failover or a move. A waiter that takes longer than that to return, as over a link that is still cut, can be passed (`TestOpenBugWaiterThatReturnsLateIsPassed`). So can one whose first round reaches a stalled primary together with a later one. [M22](M22.md) was a third cause, and [M27](M27.md) a fourth.
A plain pop can pass a waiter that has not yet reached the new primary, even through the same gateway. A tester saw that in 11 tries of 20, just after a kill. It has no test of its own.

No primary can wait for every late waiter. One whose gateway is cut off looks like one whose gateway has died, even if waits were replicated. To keep a job for it would let the loss of one process stop the queue. Only the length of the wait is a choice.
That does not excuse swaps among the waiters of one gateway. With five copies and 14 s of overlapping cuts, two runs had 5 and 13. Four were traced.
Each waiter searched for the primary by itself. One had reached it, while a longer one still lay at another node, in a dial or in `findPrimary`, and arrived 0.1 to 0.4 s after the job had gone.

**Second fix.** A gateway's waiters in one slot now form a line (`driver/blocking_line.go`). They share one link, only the first searches, and each sends its round behind the one before it.
Under the same 87 cuts on five copies, a checker saw 9 swaps before and none after. Waiters of RESP2 and RESP3 have separate lines, and those beyond 8,192 have none.

**Tests.** `TestWaitersOfSiblingsReturnInOrderOnOneLink`, `replica/gathering_test.go`, and `TestBlockingPops`, "a block that fills two lists serves the longest waiters".

## Second reader

**The [proof](../waiter-order.md#two-limits) holds for a failover, but the guarantees claimed it for a move too.** It shows that a waiter is passed if its gateway is silent for long enough.
In a planned move nobody is silent. The old primary knows its line, and still has each gateway's link. It could hand the line over, and a waiter would keep its place until its gateway fell silent, as at any other time.
As it is, a waiter can be passed with no fault at all. **That part is open again,** with no test.
