# A25: a minority of wrong clocks deleted keys in a grown cluster

Found by a tester. A node counted only its own dozen peers, so one zone's clocks were a majority for some nodes.

**Fix.** The same as A2's: the controllers' leader counts one vote for each machine of the whole map. The tester's script, with ten wrong clocks of thirty, loses no key.

**Tests.** `TestMinorityThatStepsIsNeverFollowed`, and the simulator, which catches "the machines that are heard decide the time".
