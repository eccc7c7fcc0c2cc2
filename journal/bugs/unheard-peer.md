# A running peer that knew of a rollback was not asked

Found by a tester of the log (a model).

**How it showed.** No controller was heard, a partition's third replica was down, and both holders of a write were rolled back with their marks and rebooted. A fourth node ran throughout, and had heard their later marks. The cluster came back `HEALTHY` with the old value, in three ways, and a fourth was found by reading.

| way | cause | fix |
| --- | --- | --- |
| The controllers had only been cut off | Registrations waited for peers only in a leader's first second, and not for those that were down | The wait is timed by the registration. It covers every node that is not dormant, until that has reported for a heartbeat or has restarted itself |
| The two nodes were started twice | The first start made a mark in memory from the old log, which the second took for exact | A note beside a new mark keeps it inexact until the node has been admitted |
| The controllers rebuilt the map | Offers had no marks of peers | An offer carries them, in the field that its registration already had, and the rebuild holds each folder to them |
| The peer came later still | A mark counted only until its node had registered again | From level 7 the controllers keep the length with which a folder was admitted. A higher mark makes it count as empty, and sealed partitions forget its answers. So the third replica, for which the failover waits anyway, is never too late |

**Cost.** A node that starts after a reboot, or without a place for marks in memory, is admitted up to 0.5 s later. While another node is down and not yet dormant, it waits 5 s.

**What is left.** The wait must end, since a silent peer may have died in the same power cut, and one lost machine must not stop the cluster. A peer that stays unheard until the partition has a new primary is therefore too late, since other writes may have been acknowledged by then. Its mark could still raise an alarm, and does not.

**Tests.** The scenarios `peer_that_knows_of_a_rollback_is_heard_late_after_a_cut`, `third_replica_exposes_a_rollback_long_after_both_holders_were_admitted` and `peer_tells_a_rebuild_of_a_rollback`, and `TestMarkIsExactOnlyOnceItsNodeWasAdmitted`.
