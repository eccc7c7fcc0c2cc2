# V5: the simulator's copies shared all marks, and its folders lost their locks

**Found by** the review of c65b260, in 992fc239 and b88cf5b2. The first hid [L5](L5.md).

**Cause.** Simulated folders had no paths. So a copy beside its original had the very same mark, and an old folder took the present one's lock whenever an earlier process still ran, even on another machine.

**Fix.** A folder has a path, a mark is kept for one log at one path, and only a noted move leads from one to another. As in a real node, the mark is opened after the last process has been judged.
An old folder keeps its lock, unless it is put at another path. A new fault moves a folder, and then goes back to the one left behind.

In the seeds that also lose all controllers' disks, a folder is rolled back only if a mark exposes it. The other case is the first row of "What Tallow cannot notice", and lost a write in 1 seed of 15,000.

**Test.** The scenario `both_holders_go_back_to_the_folders_that_they_left_behind` fails if moves are not noted.
