# U37: a move to a node with a broken link changed the primary every second

**Found by** the simulator, in 1 of 5,000 seeds with five copies. Three copies do it too.

| cause | fix |
| --- | --- |
| A move handed over to its preferred node each second. Another backup accused that node, so a replica with no accuser won each time | A move alone starts no handover to a node with more accusers than the primary |
| The move kept its room at the primary, so the repair that would have ended it found none | Such a move takes no room |

**Cost.** None, since those handovers could not succeed.

**Test.** The scenario `move_to_a_backup_with_a_broken_link_waits_and_is_repaired`, which fails without either fix.
