# L55: hang-ups around a command that may wait

**Found by** a tester, whose clients sent a pipeline and closed at once.

| how it showed | cause | fix |
| --- | --- | --- |
| A gateway dropped a `SET` behind an `XREADGROUP` without `BLOCK`, or an `XREAD` across slots | It parks these, and any hang-up on a parked call counted as giving up | Only a command that can wait counts (`parkedCall.mayWait`) |
| A node ran a `SET` behind a `BLPOP` that it had withdrawn | The verdict saw the hang-up first, and the call was no longer parked when the connection came to drop its input | A verdict that withdraws a take abandons the connection itself |

**Cost.** None.

**Test.** `TestHangUpBehindACommandThatNeedNotWait`.
