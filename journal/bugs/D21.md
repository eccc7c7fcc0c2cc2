# D21: the rolling restart lost the controllers' quorum

Found by a tester. `tallow status` exited 0 before a restarted controller had its vote back.

**Fix.** A controller that is absent or does not vote is a problem, so status exits 1.

**Tests.** `TestStatusFindings`, `TestDeadControllerIsAProblemUntilItReturns`.
