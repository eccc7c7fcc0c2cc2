# D3: a controller that listed only itself forked the map

Found by a tester. It founded a group of one under the same cluster ID, and nodes obeyed both leaders.

**Fix.** A folder records its list, and founds a group under another only with a majority of the old list's folders. See [lost-folders.md](../lost-folders.md).

**Tests.** `TestControllerThatListsOnlyItselfForksNothing`, `TestAnotherListNeedsAMajorityOfTheOldOne`.
