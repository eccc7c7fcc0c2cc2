# A standby gave up writes that its source had lost

**Found by** a reader of the journal's admitted limits (a model).

**How it showed.** By reading. A whole source starts on old folders, and no partition had changed its epoch or set since those were saved. The standby's logs then merely part from the source's. It copied them anew, and so dropped what may have been the only copy of the lost writes.

**Cause.** The standby compared only the source's maps.

**Fix.** Within a generation, no committed entry is ever given up. So from level 7, a cut with a shorter log than the instant's shows a rollback. The controllers record that, take no further instant and discard nothing more, until an operator promotes the standby or gives `follow --accept-data-loss`.

**Cost.** None in normal work.

**Test.** `TestAStandbyKeepsWhatItsSourceHasLost`.

## A source that outgrows its rollback

If every partition that lost entries had logged as many new ones before the standby's first cut, nothing showed. On real processes, a standby that was down while its source went back and took 50 writes came up `HEALTHY`, and went on following.

| option | outcome |
| --- | --- |
| A source's node says that its log contradicts the reader's | It can't once the log is trimmed, which a long cut of the link makes likely |
| Each cut has the first entry of each partition's epoch | The next failover or move erases that |
| **The map keeps the length from which each partition went on after its last whole restart** | Built. Trimming, moves and ordinary failovers leave it |

A failover that no process of the in-sync set has answered records its epoch and its candidate's length, from level 7. A standby stops if its instant has more of an earlier epoch in that generation. The same real processes then reported the rollback, and had the lost write after a promotion.

**Cost.** About 20 bytes for each partition in the map, once the cluster has been restarted whole.

**Test.** `TestAStandbyStopsThoughItsSourceHasOutgrownItsRollback`.

**Still open.** A second whole restart, after the source has outgrown its loss and before the standby has reached it, replaces the record. A list of them would cost every cluster's map more, and would still need a bound. `TestOpenBugASecondRestartHidesASourcesRollback` shows it.
