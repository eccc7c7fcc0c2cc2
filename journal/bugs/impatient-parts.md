# An overload refused plain commands across slots at once

**How it showed.** By reading, after [the preflight's bug](preflight-was-shed.md) of the same kind. Nodes shed 200 requests of a gateway whose clients had no request IDs.
`EXISTS`, `KEYS`, `XREAD` and blocks across slots got `TRYAGAIN` at once, against rule 6 of the contract. `MSET` was applied to some of its slots, and got `UNKNOWN`.

**Cause.** A command's patience travels in its turn. The requests that a gateway makes for a command across slots have no turn, so they were given up once the budget for retries was spent.

**Fix.** The parts of a split command and the steps of a block are as patient as their command (`gateway/split.go`, `driver/steps.go`). A gateway's other requests without a turn, and any client's walks of all partitions, are always patient.

**Test.** `TestOverloadRefusesNoPlainCommandThatSpansSlots`.

## Still open

By reading, the gateway's own line of blocks (`driver/throttle.go`) refuses one that has waited a quarter of the driver's timeout. That is 1 s, where a plain write may wait for 1.5.
Starting it later would leave it little time to commit, so the change needs a measurement under a backlog.
