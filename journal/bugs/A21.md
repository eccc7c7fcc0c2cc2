# A21: import said "verified" of an incomplete copy

**Found by** a tester, in four forms. 1f9671a made two of the cases exit 1, but only by chance of their details: a source with a second database,
or a slot that moved to a new master, still passed.

| form | cause | fix |
| --- | --- | --- |
| A third of the keys missed at a failover of the source | The list of masters was fixed at the start | Each master's own slots are read at the start, and before and after the comparison. They must cover all slots, stay the same, and none be on the move |
| Keys skipped after the source restarted | The client reconnects in silence, and a cursor means nothing to a new process | Each `SCAN` is pipelined with `INFO server`, and the `run_id` must be the first one. That covers a balancer in front of several servers too |
| Live keys dropped when the source's clock was late | Its deadlines were used as they were | `PEXPIRETIME` less `PTTL` gives the source's time with each key. If that is over a second from the cluster's time, the key keeps its time left. The importer's own clock counts only if it is up to 10 s ahead of the client's estimate, which lags: without that, a test saw a key expire 11 ms early |
| A board cut short | An empty page passed for the end | A draft of several pages is compared with the source before it is renamed |

Comparing lengths would have caught the deleted board, but not a string that is replaced by another of its length. `WATCH` would be exact, but read-only users of a source may lack it.

**Cost.** A key of several pages is read three times instead of twice, and one that changes meanwhile is not copied. A failover of a source cluster fails the import, even where the old master still has the data.

**Tests.** `TestSlotThatMovesToANewMasterIsNotMissed`, `TestScanDoesNotGoOnWithAnotherProcess`, `TestKeysKeepTheirTimeLeftWhenClocksDiffer`, `TestKeyThatChangesBetweenItsPagesDoesNotArriveInPart`.
