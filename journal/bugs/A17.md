# A17: the dry run of `recover` hid an emptied disk

**Found by** a tester. With the primary missing and one backup emptied, it said word for word what it says when nothing is lost.

**Cause.** It learnt of empty disks from the answers to a sealed epoch, and a partition whose primary is missing has not been sealed.

**Fix.** The leader's view has what the controllers know of each node's folder, so no seal is needed. The command says "lose no acknowledged write"
when fewer than two members of the set are lacking. Otherwise it names them all, says which were emptied, and warns if no copy in sync is left.

The same loss was hidden when the missing machine held a controller too, since the dry run then stops before it can see any partition. A run
that has had to give the controllers a leader or a map now forces only partitions that lose nothing, and shows the others.

**Cost.** That case takes a second run.

**Tests.** `TestWhatARecoverySays`, `TestLossThatNoDryRunCouldShowTakesASecondRun`.
