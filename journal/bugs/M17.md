# M17: a gateway that had long been frozen took a job

Found by a tester.

**How it showed.** A gateway froze, and its worker left. A job that was pushed 13 s later was lost.

**Cause.** The primary served a parked round however long its link had been silent, and then swept the take as delivered.

**Fix.** A link with parked calls pings twice a second. After 1.5 s without input, a provisional waiter that would take something is sent away instead (`startPoll`). Until then it keeps its place. A gateway that lives sends it again, with its age.

**Cost.** A waiter whose gateway stalls for that long is passed by those of other gateways. A push within the 1.5 s is still taken: see [Q2](Q2.md).

**Tests.** `TestGatewayThatHasFallenSilentTakesNoJob`.
