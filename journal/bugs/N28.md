# N28: a go-redis pipeline repeats a round that never fits its read timeout

**Found by** a run of `TestAdapters` under the race detector on a crowded machine. A pipeline of 9,000 increments through the gateway got no further than the first 4,000 in 90 s, and ended in doubt.

**Cause.** go-redis gives a whole pipeline one read timeout, and then fails even the commands whose replies it has read. The adapter repeated rounds of the same size. The look-ups of [N2](N2.md) made that likelier: through a gateway, 1,000 of them for writes that had run took 678 ms in one measurement, and repeating those writes 11 ms. On a starved machine they once took 62 s. Each draws `IDREUSED`, after which the gateway sent one request at a time, as it does after `OOM`.

**Fix.** A timeout cuts the call's rounds and look-ups to a quarter. They grow again only after a round that has settled requests. Node and Python time each reply, and keep those that have come.
That alone still failed once on the starved machine. So `IDREUSED`, behind which a node refuses nothing, now leaves a stream its window, and those look-ups took 62 ms.

**Cost.** A long pipeline takes more round trips after a timeout.

**Test.** `TestRules`: "a round that never fits the read timeout", and `TestReusedIDLeavesAStreamItsWindow`.
