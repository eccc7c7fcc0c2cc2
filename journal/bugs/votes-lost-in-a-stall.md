# A recovery blamed the clocks after a stall

**How it showed.** With the tests of `tools/admin` stopped for 1 to 2 s now and then, one forced recovery in each of three runs ended with "the controllers hear no clocks that agree". The clocks were right, and nothing had been forced.

**Cause.** With machines missing, the tool waits 3 s for the others' clocks, and then judges by the last answer. The controllers' leader counts only recent readings, so just after a stall or an election it has none. It could also have just one, which then spoke for all.

**Fix.** The wait begins again whenever fewer machines are heard than before, for up to a minute.

**Test.** `TestVotesThatAreLostAreAwaitedAgain`. Four more runs with stalls did not show the error.
