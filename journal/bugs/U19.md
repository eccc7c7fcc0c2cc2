# U19: a gateway refused changes of users that it could have made

**Found by** a tester of [S1](S1.md). Of 50 `ACL SETUSER` sent at once, 41 got `TRYAGAIN`. With one node cut from the controllers, 7 of 12 got `CLUSTERDOWN`. Release 0.3 made them all.

**Cause.** All 50 named the same edition, so each round let one through. And a change went to the node that was heard last, whether or not that heard the controllers.

**Fix.** A gateway's changes take turns, each until it is saved. They go to a node that hears the controllers, and to one other if that says that it has done nothing.

**Cost.** With the controllers down, the refusal takes up to 8 s, not 4.

**Test.** `TestChangesOfUsersDoNotCrowdEachOtherOut`, `TestChangeOfUsersPassesANodeThatReachesNoController`.
