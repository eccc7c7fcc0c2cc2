# `standby forget` erased an old source

**Found by** a tester of the standby (a model), on real processes.

**How it showed.** An old source began to follow its successor, but its nodes could not reach that one's. The successor was then lost. `standby forget` exited 0, and left none of 2,000 keys, although the disks had held them all.

**Cause.** A cluster has no instant until it has caught up, and `forget` without an instant discarded every replica. That was meant for a new standby, which has nothing of its own.

**Fix.** From level 7, `forget` deletes nothing. Without an instant it is refused, unless `--accept-data-loss` is typed. Each partition is then sealed in a new generation, and goes on from the longest log of any replica. The flag is needed because the map can't tell which replicas have already pulled or discarded something. Below level 7 the command refuses.

A refusal alone would have kept the data on the disks, with no way to read it.

**Cost.** Calling off a first `follow` now takes the flag, and leaves the part that had been copied.

**Tests.** `TestForgetWithoutAnInstantErasesNothing` and `TestAFailbackThatIsCalledOffKeepsTheOldSourcesData`.
