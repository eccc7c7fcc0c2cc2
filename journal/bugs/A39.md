# A39: after a rebuild, `recover` went on from a copy that was being refilled

**Found by** a tester, against the fix of [A33](A33.md). The map was rebuilt during a refill, and the two whole replicas then crashed. `recover` went on from the empty copy: 0 of 6,000 keys.

**Cause.** The first real set after a rebuild noted every other member of the made-up one as a copy that had only fallen behind. But that set names every holder, however little it holds.

**Fix.** Only members of the last set that served are noted, under their real incarnations, so [the folder's own list](A38.md) says whether it still is that copy. One with no entry is left out, since it may have given its copy up.

**Test.** `TestOnlyAWholeCopyMakesALaggardAfterARebuild`.
