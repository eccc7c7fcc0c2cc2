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

## Versions that are issued unawares

Controllers that are rolled back with their memory and their clocks learn of it from a node's time. That failed in two ways if they elected a leader first.

| cause | fix, from level 6 |
| --- | --- |
| Only the old leader knew what the cluster's time should be | It tells the others in each presence, and a successor compares with that until it has its own |
| A new leader issues two versions before it hears anybody. A node that had taken the same numbers in the forgotten history then passed for a witness | Until a leader has answered some node, a sleep that it finds puts its versions so far among those that are skipped |

The second was found by the first one's scenario, at seed 16. The first attempt at it disowned every version that no node had reported. But a leader that was only frozen has sent those to live nodes, and a plain freeze then forced a rebuild.

**Test.** The scenario `controllers_elect_a_leader_right_after_a_rollback_of_their_clocks`.

**Open.** The old leader may stay, and change the map on its own timers before any node reaches it, as by calling nodes down. It can't disown those versions, for the reason above. That has no test.
A map's stamp would have to be a hash of the changes that led to it.

## What no design can notice

In each case the last step has the same inputs in X as in Y, since every machine that took part in X's extra steps is down, emptied or rolled back by then. Y must serve, so X does, and loses the writes of those steps.

| | both runs begin | only in X | both end | Y must serve, as |
| --- | --- | --- | --- | --- |
| A forgotten recovery | A partition's set is a and b, and both stop | A recovery is forced onto c and a new node d, which take writes. d stops. The controllers' machines are rolled back whole | c is down. The controllers, a and b start | A restart with one machine lost |
| Five copies | Three of five machines stop | The other two are forced to go on, after `tallow copies 3` or with a new node, which then stops. The controllers' machines are rolled back whole | Those two are down. The controllers and the three start | A restart with two of five machines lost |
| A rollback with memory | The controllers' machines are saved, and cut off from all nodes but two | The partition goes on to those two alone, which take writes. The controllers are put back, and the two are cut off | The two are down, and the cut heals. The controllers' leader finds that it has missed under 5 s | A failover after the leader was frozen that long |

The first two also rest on X's writes being allowed: a forced recovery must work with one machine left, or with two of five.
In the third the 5 s are a choice. Any threshold leaves the rollbacks that are shorter, and with none every failover in which two machines are missing would wait for an operator. If the nodes' clocks are rolled back too, no length shows.

**Tests.** `TestLimitRecoveryThatNobodyPresentSawIsForgotten`, and the two that begin `TestLimit` and speak of two machines. The third case has none.

## Second reader

**A forgotten recovery: the proof holds.** An operator has accepted a loss there, and a recovery must work with one machine.

**Five copies: this is a choice, and not a limit.** X needs a partition to go on by itself with only two machines of the old five aware of it. Five copies promise nothing of the kind.
If a new set took no write until three of the old five had saved it, or a recovery was forced, any three that start would include a witness. That trades a wait after a third fault for acknowledged writes.

That is now rule R18: a new node joins no set, and no quorum falls, until three machines have saved the map that allows it (`failover/newcomers.go`, `copies.go`). With two machines left, `tallow copies 3` or a new name therefore takes `tallow recover` too, which is the first row's limit.
The two scenarios whose names begin `unnoticed_rollback_forgets` and speak of two machines each lose a write without their half of the rule.

**A rollback with memory: the proof holds for some threshold,** if a partition must fail over whatever other machines are down. It does not show that 5 s is the least, and it has no test.
