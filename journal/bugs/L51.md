# L51, L52: one client's refused script made other clients' writes run twice

**Found by** a tester. Both came with the fix of [L12](L12.md), so no release has them.

**How it showed.** With no fault, 293 of 6,105 increments at a node counted twice, while another client sent `EVALSHA` of an unknown script. A script's `OOM` did the same.
Pipelines ran out of order, through the gateway too, and with plain pops the partition took no more writes. And at a node, `NOSCRIPT` refused the `EVAL` that every library sends next (L52).

**Cause.** A refused script stopped the log, but the primary went on until it applied a write that had been skipped. It then took all the writes in flight for skipped, and logged them again.
Those that it had admitted meanwhile came with a grant that ended the stop, and so had run. A script within a run of entries did not report its stop at all. And `NOSCRIPT` counted as a limit.

**Fix.** Every stop is now a `call.Progress`, which ends a run, and the primary takes the skipped writes back as it applies the stop. Only a refusal that withholds data stops the log.

**Cost.** None.

**Tests.** `TestScriptsThatAreRefusedLeaveOtherClientsWritesAlone`, `TestUnknownScriptHoldsNothingBack`, `TestWritesKeepTheirOrderBehindAnotherClientsRefusedScript`.
The simulator already forbade a request to wait for a skipped entry, but had no such stops. Now it has.
