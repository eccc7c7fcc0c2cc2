# A switch to a healthy standby stopped both regions

**Found by** a tester of the standby (a model), on real processes.

**How it showed.** A region came back with empty disks, followed its successor, and said "promotable". The switch stopped the source, and the promotion then waited for ever for the lost disks.

**Cause.** The restart of its controllers had put every partition in doubt (R15), and nothing released one whose witnesses had lost their disks. Neither status nor `promote` looked at doubts.

**Fix.** A standby's partition is released once a majority of its replicas hold a new instant. Until then status fails and does not say "promotable", `follow` does not return, and `promote` waits before it tells the source to stop.

**Cost.** If the controllers have also forgotten a promotion, and the source still serves, they no longer wait for the nodes that know of it.

**Tests.** `TestANewInstantClearsTheDoubtsOfARestart` and `TestARegionThatWasRecoveredFromOneDiskFollowsAndTakesOver`.
