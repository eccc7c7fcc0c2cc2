# D20: more ways for repair to stop

**Found by** a tester.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A node that crashes at each start is never replaced (`crash_loop_is_never_repaired`) | Each registration began the grace period anew | The steward counts starts since the node last did work. Three, spread over a grace period, make it lost until one process has lasted | `TestANodeThatCrashesAtEachStartIsReplaced` |
| One stuck partition stops all replanning (`stuck_partition_stops_replanning`) | A plan was renewed only when its queue was empty | Since 1f9671a, a plan with no move that can start is made again | `TestAPlanThatIsStuckIsMadeAgain` |
| Repair stops after `recover` (`repair_stops_after_recover`) | Moves that waited for a dead node kept the room that their replacements needed | Since 1f9671a, such a move takes no room | `TestRepairGoesOnAfterASecondDeath`, and the simulator's breakage "a move that waits for a node takes room" |

A node that is frozen but for moments had the same effect, so a return from being down counts as a start (`TestANodeThatIsFrozenButForMomentsIsReplaced`).

Doing work means being in sync, in a process that has lasted a quarter of the grace period. Lasting alone would not do, since a node may crash each time in the middle of a long catch-up.
`TestANodeThatWorksBetweenItsRestartsKeepsItsReplicas` guards the other side. The count is the leader's, so a new leader starts it again, as it does the grace period.
