# A2: one wrong clock at a restart deleted keys

Found by a tester. A node took the time of whichever peers it heard first, so one wrong clock of three deleted 120 of 200 keys that had a day to live.

**Fix.** No time exists until most of the cluster's machines, heard or not, agree. Until then only commands that need no time run. [clocks.md](../clocks.md) has the design.

**Cost.** After a full restart, commands that involve expiry wait for most machines.

**Tests.** `TestWrongClockAtARestartExpiresNothing`, `TestStartNeedsMostMachines`, and the simulator's wrong clocks.
