# A standby's replica took its own old data for the source's

**A fault of the simulator.** No release has this bug.

**Found by** the standby's simulator, which has left this fault out since.

**How it showed.** A simulated node of a standby started on a folder that had data from before `follow`, and a log and a map from after it. It applied the source's later entries to its own data, and counted as a holder of the instant. Both clusters begin in epoch 1, so the data's position is in the pulled log too.

**Why a real node does not.** Each flush of the store has a stamp, which the node notes in its log. A replica pulls nothing until the deletion of its own data has been flushed, so that stamp is ahead of every pulled entry. A start that finds the older store sets both aside, and the node is filled anew. The simulated disks have no stamps. The first analysis, that the data would have to name its cluster, overlooked them.

**Test.** `TestStandbysStoreFromBeforeItFollowedIsNotUsed` puts such a folder together for a real node, and compares its digests with the source's. It fails if the stamps are not checked. It replaces the simulator's scenario, which was expected to fail.
