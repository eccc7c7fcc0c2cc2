# Sent to all, committed on a quorum

**Decision:** a commit waits only for the primary and the fastest quorum. Before its reply leaves, the entry has been handed to the socket of every other backup (R19).

## The problem

A commit [waited for every backup that kept pace](whole-set.md). In a trace of the finale, the slower backup cost 0.12 ms at the median and 0.98 at p99, the largest stage of the tail. A third copy in a distant zone set every write's wait, up to 50 ms.
The wait served one story, A: with the controllers down, the primary and one backup die and are rolled back with their marks. Only the third replica can then have the last writes.

## Options

| option | the slower disk | a distant third | story A | cost |
| --- | --- | --- | --- | --- |
| Wait for all that keep pace | Waited for | Waited for | Nothing lost | A timer, a test of pace, and a list of peers that are passed |
| Receipts: the third says that it has the entry in memory. A prototype | No wait | Waited for | Nothing lost | All of that, a new message behind a feature level, and twice the frames back |
| A quorum, and nothing else | No wait | No wait | See below | None |
| **A quorum, and R19** | No wait | No wait | Nothing lost | One more frame when a link's round is slower than a whole commit |

We guessed that the third row would do, since entries already go to all backups. It does for a hot partition. But other entries wait in an outbox until their link's round ends, and a round includes the backup's sync.
So the backup with the slow disk is just the one that is not sent the entry, for up to a tick. R19 ends that wait when the entry commits, and not before, so two equally fast links batch as they did.

## Which faults now end differently

Nothing that rests on R3 changes, since the wait was always given up after 50 ms, and half of the simulator's runs never waited. Each row needs **all of the write's quorum to lose it**: two disks of three, or three of five.
If that is noticed, the partition refuses requests as before, and the rows say only what a forced recovery finds. For a silent loss, the rollback must also escape the marks, the controllers and every peer that runs on, the third included.

| the remaining backup | before | now |
| --- | --- | --- |
| Runs on, however slow its disk | Had the write, unless it was over 50 ms slow | Has it |
| Is frozen for over 50 ms | Lacked up to a tick's writes | Lacks what TCP still held at the primary |
| Is frozen for less, but for over 10 to 20 commits, just as the primary dies | Had it | **The same.** Receipts would lack nothing |
| Crashes between the reply and its own sync | Had it | **Lacks it.** Receipts would too |
| Never gets the packet: it is lost or still queued, and the primary's machine dies before sending it again | Had it, unless that took 50 ms | **Lacks it.** Receipts would not |
| Is a window behind, which is 4 MiB, and yet under 50 ms | Had it | **Lacks it.** That takes about 80 MB/s |
| Is down, or cut off | Lacked it | The same |

A backup that is slower than the load also no longer slows the primary while it is under 50 ms behind. It falls behind, and leaves the set after 4 s, as one that was passed did.

No frame has changed, so a roll needs no feature level. A primary of 0.4.0 waits as it did.

## Tests

Story A is `TestThirdReplicaHasEveryWriteWhenBothOthersAreRolledBack`, on real processes. It lost nothing in 10 runs of 10, on a crowded machine.
With the third node frozen throughout, which is beyond the story, it lost the last writes in 2 runs of 10, and without R19 in 5 of 5. We had expected none, since the socket has room.
But Linux delays its acknowledgements while the receiver does not read, and `ss` showed 17 or 18 segments in flight and the rest unsent. So the test runs only on request.
The scenarios in `slowlinks_test.go` cover three and five copies, and `commit_test.go` counts the frames. They replace the four tests of the wait.
