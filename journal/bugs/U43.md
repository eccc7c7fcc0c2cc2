# U43: on a nearly full disk, a script that counts a changing channel is refused

**Open.** **Found by** the tester of [U34](U34.md)'s fix. Whether that fix caused it is not known.

**How it showed.** Clients pipelined scripts that use the count of a `PUBLISH`. Some channels were named after the time or a shared counter, and some scripts stored 900 KB. With the disks near their reserve, 23 calls got `ERR a script asked about new channels in each of 32 runs`, while 9,228 requests succeeded. The refused calls changed nothing. With room on the disk, none got that error.

**Cause,** in part. A run that has its answers and exceeds the grant is logged again. `keepTimeInOrder` takes the undone entry for a write that ran, so the script reads a new time, and asks again.

**Tried.** Setting `Census.After` in `restartOverGrant` passes the test below, but the cluster still refused 7 calls beside 4,811 successes, so it was left out. By reading, a rerun also loses its turn while it waits for disk space.

**Test.** `TestOpenBugRerunLosesItsTimeAfterExceedingTheGrant` shows the known part.
