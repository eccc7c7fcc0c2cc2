# Bearing the loss of two machines

**Problem.** Two of 50 machines lost power 14 s apart, and twenty partitions refused requests for over 40 s. Had both gone at once with their disks, acknowledged writes could have been lost.

## Options

| | three, commit on two | three, commit on all | five, commit on three |
| --- | --- | --- | --- |
| Two machines and their disks go at once | Writes may be lost | None is, but the partition stops until it has been copied | None is, and it serves |
| The same, while a third replica is out of the set | Lost | Lost, unless it refused writes meanwhile | Kept |
| Disk and memory | 3 | 3 | 5 |
| p50, ms | 0.91, 0.98, 0.89 | 0.98, 1.00, 0.89 | 1.16, 1.17, 0.94 |
| p99, ms | 6.4, 4.4, 2.7 | 6.2, 4.7, 2.8 | 7.4, 5.2, 6.7 |
| Longest gap in updates, ms: a backup freezes | 22, 6, 10 | 4,209, 4,199, 4,252 | 10, 10, 11 |
| The primary freezes | 126, 130, 141 | 121, 136, 138 | 138, 145, 132 |
| The primary and a backup freeze | | | 138, 121, 151 |
| Those and two controllers, their leader too | | | 320 to 451 in nine trials |

Five nodes, the controllers and `tallow bench finale --rate 30000 --servers 300` shared 12 cores and one disk, on a machine that was busy otherwise. The three took turns, three times. Latencies are of all operations, over 5 s. Every run verified.

Committing on all was a change of two lines to c0f3fac: a primary asks for a quorum of two while it has two backups, and the controllers accept any quorum. It costs nothing while all is well.
But each backup that falls silent stops its partitions for `--drop-after`, and for as long as the controllers are away. A shorter wait would drop backups at every hiccup, and each drop gives up the promise. Five copies were chosen.

## One number

The rules needed only the quorum, q. A set has at least q backups, all but q − 1 of them must answer a seal, q copies may be empty, and q backups are witnesses. The change of q is the existing change of the set, with the higher q counted meanwhile.

- **q from the size of the set** would need no field. But dropping two dead backups would then lower it, and with it what a write survives.
- **One q in the map** would change for all partitions at an instant at which none has shown that q backups hold its writes.
- **Lowering q only with each partition's move** would leave no way out for a cluster with two machines left. It follows the cluster's number at once.

With three copies, 500 seeds of the simulator gave the same traces before and after, and the planner's tests logged the same figures.

## What went wrong

- **A zone could stop a partition in mid-change.** Five members with a quorum of one have a backup in the primary's zone. The first version had that state in both directions, and 15,000 seeds did not object, since their faults heal.
  Two scenarios failed within four seeds. R14 now keeps that backup out, and it joins in the step that raises q.
- **That fix made moves that could not end,** if the order was taken back, and they held the room that their reversal needed. The seeds found it at once.
- **All new copies started at once.** A move had counted as over when no replica was leaving.
- **An empty node could be drained during the change,** leaving four machines. One seed in 15,000.
- **Status promised too much.** It said that a machine could be lost while it listed backups that could not reach each other; that loss stopped a partition for 4 to 10 s. It said so of a zone while a controller was dead. It now counts both.
- **A second is not a bound.** On 12 cores of their own, six nodes had new primaries within 0.55 s of the silent loss of two machines, in six trials of eight. The other two came soon after earlier faults, and took 1.0 and 1.2 s, most of it to suspect the primary. One [cause](faults-during-repairs.md#over-a-second-with-five-copies) has since been removed.
- **`CLUSTER SLOTS` with backups.** redis-py 7.4 gives each address one role. It took two of three nodes for replicas, and `scan_iter` returned 102 of 300 keys. So the reply still lists only primaries.

Routes still name three nodes, since one of any three outlives two losses. `quorums_test.go` in the simulator has the scenarios, and 17 breakages that change nothing with three copies.
