# A partition stayed sealed, since one lost machine counted as two disks

Found by the cluster's simulator, at seeds 3807 and 5263 of release 0.5.0, in a search by a reviewer (a model).

**How it showed.** The controllers restarted, and a machine with two nodes lost its disks. Whole copies answered, and the partition stayed sealed until it was forced.

| seed | cause | fix, from level 7 |
| --- | --- | --- |
| 5263 | A third node had restarted on that machine, beside a member of its set. The census then called the whole machine crowded, and counted each of its nodes by itself | The census notes which nodes shared a set there, and only those count by themselves |
| 3807 | A replica was moving within the machine. The target gave an inquest its highest answer, and that and the member beside it counted as two empty copies | The inquest notes the members that shared its sender's machine. No set could have had both (R13) |

With the fix applied to release 0.5.0, both seeds pass.

**Cost.** A machine's name for each node in the controllers' state, while partitions are held.

**Tests.** The scenario `machine_with_two_nodes_is_lost_after_a_third_has_visited_it`, and `TestInquestGivesUpATailThatWasLostWithOneMachine`.
