# L18: the simulator lost writes just after a rebuild

**Found by** the review of c65b260, with `amnesia` and `disaster` both forced on. All three seeds were replayed on that commit.

| seed | what happened | verdict |
| --- | --- | --- |
| 4063 | A replica joined the set after the last saved map. The primary was emptied, and that replica replaced by a copy. Only members of the saved set could count as empty, so one of two was counted | A bug: both disks had been noticed |
| 5199 | The same, with a copy that was taken before its original caught up | The same bug |
| 9857 | Two machines were replaced by copies, whose originals went on through a rebuild and a forced recovery. The controllers were rolled back, and rebuilt the map again, from the one intact node's. Its saved set had only one of the two | The same bug |

**Fix.** A rebuild [counts every node](../census.md) that is not on its own folder, in the saved set or not.

**Tests.** The scenario `replica_that_joined_unsaved_and_was_copied_counts_after_a_rebuild`. `TestSeedsWithLostControllersAndDisks` now searches that mix of faults.

## The stalls that the search ignored

That search ignored every stall. With them counted, 42,000 seeds had four failures, all in the simulator itself. It now ignores none.

| seed | cause | fix |
| --- | --- | --- |
| 2893 | Every disk had forgotten an incarnation, and it was issued again. The simulated network gave its frames to the first holder, a dead twin | The node's latest process comes first |
| 12955, 41901 | Every disk had forgotten a forced recovery. The checker still expected that generation's history | The replicas must then equal their primary |
| 31613 | One generation was forced twice. The checker took an entry of the first history for one of the second, applied twice | A history starts at its recovery's epoch |
