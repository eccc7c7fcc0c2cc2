# L7: controllers that had forgotten a change lost writes

**Found by** the review of c65b260, in the second, third and fifth rows of "What Tallow cannot notice".

| row | cause | now | scenario |
| --- | --- | --- | --- |
| Controllers are rolled back whole | Only a suspect founding held partitions | Every founding does | `controllers_rolled_back_whole_meet_no_witness` |
| They forget a forced recovery | The nodes that it gave up passed for witnesses | Witnesses that have all restarted are not enough | `nodes_that_a_forgotten_recovery_gave_up_are_no_witnesses`, and three with a new node |
| They are lost with two disks | A rebuild trusted the saved map to name every holder | It holds each partition that two lost folders may have had | `move_that_only_the_lost_disks_knew_of_holds_up_a_rebuild` |
| They forget a recovery, and so does the one old node that saw it | Only folders had a record of it | The marks have one | Four with `marks_show_a_recovery`, and `TestMarksShowARecoveryThatEveryFolderPresentLacks` |
| They forget that a node changed machine | The census counted two machines as one | Such nodes join no set together until others know | `nodes_that_have_parted_unseen_join_no_set`, `unnoticed_rollback_forgets_that_a_node_changed_machine` |
| They are rolled back with their memory | They found no group | A leader that has missed some time holds partitions too | Two with `controllers_are_rolled_back_with` |

[Doubting every founding](../census.md) has the designs, and what remains.

**Cost.** None in speed. For the second row, a restart of all controllers with two machines missing holds the partitions that either led.
For the third, a whole restart on suspect controllers' folders holds the partitions of any node that is down. For the fifth, a rebuild with two lost folders holds every partition that had a replica on either, and all of them if the saved maps were behind.
