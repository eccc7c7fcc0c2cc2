# B28: a slewed machine's lead spread to a node that restarted

Found by a tester. One machine of three is slewed at 8.3%, one is down, and the third's node restarts. A 75 s lock lasted 71 s.

**Cause.** Nodes keep the cluster's time on the monotonic clock, and Linux slews that together with the wall clock. While no majority of clocks agreed,
nothing corrected the slewed node. It expired its own keys early, and the controllers passed its time to any node that had none.

**Fix.** A node compares its monotonic clock with the hardware's own rate (`CLOCK_MONOTONIC_RAW`), each second and at each word from the controllers, and takes the slew out (`node/slew.go`).
So no lead builds up, and there is none to pass on. Up to 200 parts per million is still followed, since that is how a time daemon makes up for an inexact crystal.

**Not chosen.** Withholding a minority's time from the restarted node would leave it without any until a third machine returned, and the slewed node's own keys would still expire early.

**Limit.** A machine whose hardware counter itself runs wrong keeps that rate while nothing corrects it.

**Cost.** Ten clock readings a second, off the request path.

**Tests.** `node.TestSlewedMonotonicClockDoesNotMoveTheTime`, `TestOnlyARateBeyondACrystalsErrorCountsAsSlew`.
