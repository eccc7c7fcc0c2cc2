# D79: `SORT ... GET ... STORE` from many clients at once can fill every disk

**Found by** a tester, against the fix of [D57](D57.md). It is open. With about 300 MiB free, 24 clients each stored 30 MB in a partition of their own. All three nodes exited, and again at each start, since they replay those entries.

**Cause.** The forecast is the size of the sorted key, and leaves out what `GET` fetches. Such a call waits for its own partition's log only, so each partition may have one under way.

**Rejected.** Promising each its limit, an eighth of `--memory`. That would refuse all but a few small ones a second on a disk with less than 2 GiB free.

**Not tried.** Letting a node run only as many at once as would fit at that limit, and holding the others.

**Test.** `TestOpenBugSortIsPromisedNoRoomForWhatItFetches`.
