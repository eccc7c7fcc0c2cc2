# L37: a pipeline that stalled twice was cut short, and counted twice

**The mechanism is gone.** No connection owes or is closed for a refused command. Under [the contract](../contract.md), a refusal holds back only what had arrived when it left, or what `TALLOW PIPELINE` declares.

**Found by** a tester, before any release had it. redis-py sent a piece of a pipeline, of which some writes were refused. After a stall the next piece [stranded](F1.md) the connection, and at the second stall that was closed. redis-py sent everything again, and 74 writes counted twice.

**Cause.** Silence was taken for the end of a pipeline.

**Fix** (`conn/beginnings.go`). Input of 4 KiB or more that has been all answered may be a piece. A connection keeps the fingerprints of up to 16 such in a row, and gives notice of them when it closes itself or its client leaves. Only a longer pipeline matches one, and only with the command that came next, if any did. For an unknown library, up to four shorter pieces count too during a fault.

**Cost.** For 10 s after that, a pipeline that equals a piece waits 250 ms, and one that begins with it gets `UNKNOWN` once.

**What remains.** More short pieces than that, or a stall that outlasts the notice.

**Tests.** `TestResendOfAPipelineWithAShortOrVeryLongFirstPieceCountsOnce`, `TestPipelineThatStallsUntilItsConnectionEndsCountsOnce`, `TestResendOfAPipelineWhoseFirstPieceWasAnsweredCountsOnce`.
