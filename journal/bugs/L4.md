# L4: two forced recoveries from the same snapshots shared versions and epochs

**Found by** the review of c65b260. A stale `IFVERSION` overwrote a newer write. The archive joined both histories, and restored 600 of 900 keys beside 300 that had been given up.

**Cause.** `force` counted on from the map, which had been rolled back with all else. Both recoveries chose the same epoch, so their positions and key versions were the same too.

**Fix.** Only the time and the random era outlast such a rollback, so the names now rest on those.

| name | rule | level |
| --- | --- | --- |
| Epoch | The lower half starts at the leader's clock, in seconds, which travels in the command. This covers whatever compares positions, such as a resumed backup | 5 |
| Key version | A new generation starts at the partition time in microseconds. If versions were ahead of that, they leap by a generation plus the time that has passed | 5 |
| Archive | Each segment has the map's stamp. Unless the cluster's history remembers it, at the start and before each cut, every chain starts over | any |

A random epoch was rejected: it is lower than the first one half of the time, and logs and taps go by the order of epochs.

**Cost.** Nothing on the write path. The archiver copies every partition once after a rebuild of the map, and once when it takes over an archive of 0.3. Versions have 16 digits after a recovery, as after a restore.

**What remains.** Clocks that are rolled back with the snapshots can repeat epochs and versions, which is [a limit](L11.md#wrong-clocks-a-limit). So can snapshots whose map or partition is below level 5.
Both histories still share a generation. If a folder of the first ever followed a leader of the second, `refuseToCutCommitted` would panic, where it should ask for a snapshot. That has not been tried.

**Tests.** `TestTwoRecoveriesFromTheSameFoldersShareNoHistory`, `TestSecondRecoveryFromOneStatePassesTheEpochsOfTheFirst` and `TestChainsGoOnOnlyInTheHistoryThatTheyFollow`.

## Second reader

**The limit is wider than its proof.** [That proof](L11.md#wrong-clocks-a-limit) rests on versions being ordered and below 2⁵³. What must tell two histories apart needs neither: it can compare a random era, as the archive does.
So epochs that repeat under rolled-back clocks need not mislead anything. By this page, a resumed backup still goes by positions, and a folder of the first history may panic under a leader of the second. **Both are open,** and neither was tried.
