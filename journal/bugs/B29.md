# B29: after a correction, a wrong step back and its return aged keys

Found by a tester. After a correction of 4 s, all clocks stepped back an hour and returned. 200 keys with half an hour to live were gone.

**Cause.** `ResetClock` in `records/time.go` cancelled a partition's offset only if a step made up for all of it. The return was 4 s short, and so passed for an hour gone by.

**Fix.** From feature level 3 on, a step forward cancels the lesser of itself and the offset. Entries of level 2 replay as they first ran.

A step across a restart of all nodes can't be measured, and may be time that truly passed. Cancelling all of those would stop expiry through every restart after a year's correction.
So a partition notes its smallest step back (`LeastSetBack`), and takes such a step for a return only if it is at least that long.

**Cost.** A level, and one more varint in the settings of a partition that has been set back.

**Tests.** `engine.TestWrongStepBackAfterACorrectionAgesNoKeyByItsReturn`, `TestClockThatReturnsInPartsAgesNoKey`, `TestKeysAgeThroughARestartAfterACorrection`, `TestPartialReturnAtLevel2ReplaysAsItFirstRan`.
