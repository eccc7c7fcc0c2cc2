# D56: a waiting copy of a node threw out the original at an election of the controllers

**Found by** a tester, against the fix of [A24](A24.md). When the controllers' leader died, clones that had been waiting took their originals' names in 6 runs of 9. With that machine gone too, 23 of 32 partitions stopped.

**Cause.** A new leader that had yet to hear a node took any start on its folder for a restart.

**Fix.** Only a start at the same address, whose log reaches the recorded mark, is admitted at once. Any other waits until the leader has gone a second without hearing the last process.

**Cost.** That second, after a whole cluster restarts at new addresses.

**Test.** `TestWaitingCopyDoesNotWinAnElectionOfTheControllers`.

**A test changed.** The controllers' own fault tests told their restarts apart by the peer address, which now made each wait. They use the client address. CI found that.
