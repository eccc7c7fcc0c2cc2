# U43: on a nearly full disk, a script that counts a changing channel is refused

**Found by** the tester of [U34](U34.md)'s fix. Whether that fix caused it is not known.

**How it showed.** Clients pipelined scripts that use the count of a `PUBLISH`. Some channels were named after the time or a shared counter, and some scripts stored 900 KB. With the disks near their reserve, 23 calls got `ERR a script asked about new channels in each of 32 runs`, while 9,228 requests succeeded. The refused calls changed nothing. With room on the disk, none got that error.

**Cause.** A run that has its answers and exceeds the grant is logged again. `keepTimeInOrder` took the undone entry for a write that ran, so the script read a new time, and asked again.
It also lost its turn while it claimed the space, so other writes really came between. To mend only the first still left 7 refusals beside 4,811 successes.

**Fix.** No entry up to a stop counts as such a write, and a rerun keeps its turn while its claim awaits answers.
On disks of 300 MiB, 301 of 321 large scripts with a channel named after the time were refused before, and none of 867 after.

**Cost.** Other writes wait for that claim too: one trip to the backups, or a second at most if one is silent and not yet suspected.
A rerun that must wait for space to be freed still gives up its turn, since the writes that it holds may be those that free it.

**Test.** `TestRerunKeepsItsTimeAfterExceedingTheGrant`.
