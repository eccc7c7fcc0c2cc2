# A standby gave up writes that its source had lost

**Found by** a reader of the journal's admitted limits (a model).

**How it showed.** By reading. A whole source starts on old folders, and no partition had changed its epoch or set since those were saved. The standby's logs then merely part from the source's. It copied them anew, and so dropped what may have been the only copy of the lost writes.

**Cause.** The standby compared only the source's maps.

**Fix.** Within a generation, no committed entry is ever given up. So from level 7, a cut with a shorter log than the instant's shows a rollback. The controllers record that, take no further instant and discard nothing more, until an operator promotes the standby or gives `follow --accept-data-loss`.

**Cost.** None in normal work.

**Test.** `TestAStandbyKeepsWhatItsSourceHasLost`.

**Still open.** If every partition that lost entries has logged as many new ones before the standby's first cut, nothing shows. That takes a link that is down meanwhile. `TestOpenBugASourceOutgrowsItsRollback` shows it.
