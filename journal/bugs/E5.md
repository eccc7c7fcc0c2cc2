# E5: a running rebalance overrides a pin

**Found by** an earlier check (`pin_is_overridden_by_running_rebalance`). A queued move was void only if its partition's target had changed, and pinning a primary where it is changes none.

**Fix,** in 1f9671a: a move also remembers whether the partition was pinned. [E10](E10.md) was the same mistake for heat.

**Test:** `TestAPinVoidsAQueuedMove`. The case moves 0 of 96 pinned partitions.
