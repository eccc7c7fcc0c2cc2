# S11: a paused gateway admitted a stranger after the first password

**Found by** a tester of [S7](S7.md). `ACL SETUSER default >secret` got `OK` while a gateway was paused. A client then connected to it with no password, and its `SET` ran.

**Cause.** A gateway with nothing to guard held no lease. And a new connection became `default` before any lease was checked.

**Fix.** Every gateway holds one, and checks it for a new connection. Where anybody may log in, a lapse holds up only the connections made since, and not their `INFO` or `HELLO`.

**Cost.** Such a gateway reads the clock once more for each read of a socket. That was not measured.

**Test.** `TestPausedGatewayAdmitsNoStrangerAfterTheFirstPassword`, `TestLapseWithoutAPasswordHoldsUpANewConnection`.
