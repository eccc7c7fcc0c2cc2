# E10: a running rebalance copies a partition that has become hot

**Found by** a tester (`running_rebalance_copies_hot_partition`). Heat was looked at only when a plan was made, and its queue can last for hours.

**Fix.** A move remembers whether the plan knew its partition to be hot. One for balance is dropped if the heat came later, and the plan is made again. A move that has already started goes on.

**Test:** `TestHeatVoidsAQueuedMoveForBalance`.
