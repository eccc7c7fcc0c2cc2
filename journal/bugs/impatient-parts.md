# An overload refused plain commands across slots at once

**How it showed.** By reading, after [the preflight's bug](preflight-was-shed.md) of the same kind. Nodes shed 200 requests of a gateway whose clients had no request IDs.
`EXISTS`, `KEYS`, `XREAD` and blocks across slots got `TRYAGAIN` at once, against rule 6 of the contract. `MSET` was applied to some of its slots, and got `UNKNOWN`.

**Cause.** A command's patience travels in its turn. The requests that a gateway makes for a command across slots have no turn, so they were given up once the budget for retries was spent.

**Fix.** The parts of a split command and the steps of a block are as patient as their command (`gateway/split.go`, `driver/steps.go`). A gateway's other requests without a turn, and any client's walks of all partitions, are always patient.

**Test.** `TestOverloadRefusesNoPlainCommandThatSpansSlots`.

## The gateway's line of blocks

That line (`driver/throttle.go`) refused a plain block that had waited a second, although the line moved. Now the block's timeouts count from when another was last served ahead of it, as the contract says of any queue.

8,000 connections each sent one plain block of three slots after another, for 8 s. Each pair of rows ran alternately, on a busy machine.

| | served | refused |
| --- | --- | --- |
| Before | 16,212, 20,115, 9,232 | 46,809, 43,543, 53,100 |
| Only without the line's own deadline | 12,375, **1,416**, 10,997 | 32,909, 40,004, 32,372 |
| Before | 32,962, 24,128, 39,340 | 33,884, 40,982, 30,012 |
| With the line's progress counted | 24,392, 38,257, 29,225 | 0, 0, 0 |

The first attempt could collapse, since each block then started just before its connection's timeout.

**Test.** `TestPlainBlockTimesOutOnlyOnceTheLineStandsStill`.
