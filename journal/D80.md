# D80: a block of over 256 stored results can fill every disk

**Found by** a tester, against the fix of [D57](D57.md). It is open. One block copied 290 tiny strings, and then made 40 copies of 26 MB, with about 300 MiB free. It never replied, its partition answered nobody, and every write got `OOM`.

**Cause.** A forecast can't pause, so it looks at the first 256 such commands and scales their average. Past four copies the block waits for its own jobs, so no deletion can end it ([D54](D54.md)).

**Not tried.** Forecasting every command, in steps while the block is prepared. A larger sample only moves the line.

**Test.** `TestOpenBugBlockIsForecastByItsFirstResults`.
