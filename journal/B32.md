# B32: a partial return of the clocks across a restart ages keys

**Found by** a tester, against the fix of [B29](B29.md), on a build with offset clocks. It is open. All clocks wrongly stepped back two hours, and were followed. They were set forward by one, with a restart of all nodes. Keys with 20 minutes to live were gone.

**Why it stays.** No process measures a step across such a restart. The same stamps come from an hour's outage after a right correction, through which keys must age. One of the two runs has to be wrong.
Taking every such step for a return would keep keys alive through all later outages, in all for as long as the correction, which may be a year. A limit on the correction's age only moves the line.

**Test.** `TestOpenBugPartialReturnOfTheClocksAcrossARestartAgesKeys`.
