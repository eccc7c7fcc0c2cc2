# F4: wrong clocks on most machines won at a start

Found by a review. If all nodes started together and most machines' clocks were a year ahead, the cluster took that time, and keys expired for good.

## The wrong argument

This page used to say that a year's leap can't be told from a year's outage, and that asking would make an unattended restart refuse ordinary work. It also knew that a kernel which has not rebooted can tell, and did not use that,
because stopping all nodes was the operator's way to take a leap. But a new command can be that way, and an outage of over a day is no ordinary restart.

## The fix

Each node notes the cluster's time in its folder, with the boot ID and the kernel's clocks since boot (`node/timenote.go`). It does so when the time is set, each minute, and when the note has drifted by 250 ms, all off the write path.
A starting node passes that on with its vote, and the controllers' leader judges (`clock/start.go`).

| the nodes remember | the leader |
| --- | --- |
| A kernel has kept the time, and most clocks show it | Goes on in the same epoch, with no commit |
| Most kernels have kept it, and the clocks are ahead | Goes on as if the nodes had never stopped: the step is waited out, or is a leap |
| Most kernels have kept it, and the clocks are behind | Follows at once, as before, but with a measured step |
| Too few kernels have kept it, and the clocks differ | Asks |
| Only the last time noted, up to a day ago, or in the future | Takes the clocks' time. A step back is recorded, so that its return is no leap |
| Only that, and over a day ago | Asks |

While it asks, the cluster has no time, a mode that existed for clocks that disagree. Setting the clocks right ends it, and so does `tallow clock accept`, which holds only for the time that the command saw.

| rejected | why |
| --- | --- |
| A restarted node uses its own note, as a running one uses its clock | A virtual machine that was paused has a kernel that missed the pause. Starting first, it would give all the others a stale time, and one wrong machine must never decide |
| The time since boot as it is | A time daemon slews that too, by up to a tenth. The note has the raw clock beside it, and the slew is taken out as in a running node |
| Notes of earlier epochs measure a step too | A step back that they missed would look like another, and its measure would age keys. They only show a long gap. At first they were ignored, and on a busy disk a test then killed the nodes before the new epoch was noted, and a leap went through |
| The note beside the log's mark, outside the folder | A new container would lose it, and the last time noted matters most after a reboot |

`tallow dev` accepts a long outage by itself. It first asked too, so on a workstation that had been off for a weekend it said `ready` and then refused every key with an expiry.

No message or log entry changes its meaning. A leader of release 0.2 skips the new field, and decides as it did.

From killing three nodes and three controllers and starting them again to the first `SET ... EX`, on a very busy 32-core machine, in two alternating rounds of seven: release 0.2 took 0.34 and 0.41 s in the median, and at worst 0.70 s. With the notes and the [marks](A6.md) it took 0.31 and 0.26 s, and at worst 0.54 s.

**A second reader** found this sound, except that with no note there was no limit of a day. Nine kinds of restart under wrong clocks, two with the controllers' folders lost, aged no key.

**Tests.** `clock.TestStartIsJudgedByWhatTheNodesRemember`, `faults.TestClocksLeapWhileAllNodesAreStopped`. The simulator fails any stamp that is a year ahead while every node has a note.

## A step of up to 30 days expired keys (L10)

**Found by** the review of c65b260. A step forward that lasted for `--id-retention` was followed, and every key aged by it. This page had argued that a pause of all virtual machines looks the same, and then the step is right.
That is true, but the two mistakes are not alike: a key that expires late still expires.

**Fix.** From level 5 a step that the kernels have measured moves the partition's offset, as a step back always did, and not its own time line (`records/time.go`). So the time follows, and keys keep the time that they had left.
If the clocks return, each has its first expiry again. `tallow clock accept` says that the time has passed, and logs no step, so keys age as before. Below level 5 a step forward waits for that command.

A folder with no note, as from release 0.2, now takes the time of its log's last entry in the note's stead. So the limit of a day holds for it too.

| rejected | why |
| --- | --- |
| Wait for `tallow clock accept` at any step | After a correction of two seconds by NTP, or a laptop's virtual machine that slept, the time would be wrong until somebody noticed. Request IDs dated by the clocks would be kept for as long as the step, up to 4,000 times the retention |
| Follow only small steps | A small step ends a short lock early |

**Cost.** If the step was right and nobody accepts it within the retention, the keys that then exist live longer by the step, those with an `EXPIREAT` too.
A cluster of 0.2 that is stopped for its upgrade, and took no write for a day, asks for `tallow clock accept`.

**Tests.** `TestStepForwardAgesNoKey`, `TestOnlyAnAcceptedStepForwardAgesKeys`, and on real processes `TestStepForwardThatIsFollowedExpiresNothing` and `TestClocksLeapAtAStartWithoutNotes`.
They replace a test in the simulator, which runs no engine, and so took following the step for ageing the keys.

## What remains

After a reboot of all machines, clocks that are ahead by under a day are taken, and keys age by that much. The disks and clocks are then exactly those of a power cut of that length, which must need no operator, and through which keys must age.
Any lower limit only moves the line. On macOS, and on folders of 0.2, every start counts as a reboot.
