# L45: the clocks' return expired keys, after an earlier step forward

**Found by** the test of [L10's fix](F4.md). The cluster had followed a true step of a day. Later its clocks wrongly went back by two hours, and a reboot put them right. A key with an hour to live was gone.

**Cause.** The controllers took the step back for the undoing of the step forward, and so the return for an outage. That had done no harm while each partition saw the return in its own offset.
But a step forward now makes that offset negative. `tallow clock accept` made the same mistake.

**Fix.** A gap that makes up for all steps back is logged as their return, whatever came before them, and an accepted step is up to their sum. The doubts at a start are as before.

**Cost.** After a wrong step forward and its correction, the first outage that is longer than the step ages keys by that much less, as in 0.3. `tallow clock accept` before it prevents that.

**Tests.** `TestAcceptedReturnAgesNoKeyAfterAnEarlierStep`, and a row of `TestStartIsJudgedByWhatTheNodesRemember`.
