# G3: the simulator's failures

**Found by** the simulator, which had no clean long search on record.

| failure | outcome |
| --- | --- |
| A wrong state after an operator's skip, and stalls after skips | Skips are [taken out](D7.md) |
| A hot partition stopped for good (seed 591985 at 32697a6) | Commits on any two disks are [taken out](../any-two-disks-removed.md) |
| A replica moved back and forth beside a broken link (seed 644042) | Fixed, below |

Two backups need no link to join one set, and a node waits 5 s before it complains of a peer that it has never heard. The controllers took the shared set for proof that the link worked, and forgot the outage.
So the pause before the next try never grew. Now the two are given their chance at once, but the outage is forgotten only when they have shared a set for 9 s without a complaint.
`TestBackupsThatCannotMeetAreTriedEverMoreSeldom` shows it. The old seeds no longer play the same, since the removed code drew random numbers.

## What new searches found

| failure | cause | outcome |
| --- | --- | --- |
| Two maps with one name (1 seed of 160,000) | A leader of the controllers was cut off with a change that it never committed, and the next gave the same version another meaning. Then every folder was lost but the first leader's. The nodes' map passed for its map, and they applied its changes to theirs | A new leader now passes over one version, which costs one commit. The first fix, an era for each leader, caused [D28](D28.md). Scenario `only_folder_left_ends_in_a_change_that_was_never_committed` |
| A partition waits for a hung disk | A disk hung while idle, its node joined a set, and then all other members were restarted. R6 must wait for that answer | The simulator broke its own rule that no failure follows an unnoticed hang. Its restarts now wait until the hang has shown |
| A read is refused, and the write behind it takes effect | The read was in the log, and ran for longer than that write could wait. Then its copy was found damaged | A running read remembers that a write behind it was given up, and ends as `UNKNOWN` too. `TestLoggedReadThatOutlastsTheWriteBehindItIsInDoubtToo` |
| Two candidates in one epoch, whose markers differ | Every controller's folder was lost, and then one was given an old folder from the middle of a failover. The group acted on it with the one node that had seen nothing later | This is the [stated limit](../../docs/guarantees.md#old-disks) of old folders on most controllers, and is not fixed. The simulator rolls back a majority only when the nodes can tell, and this fault had slipped past that rule. A wait for every replica after each founding would narrow the window, and delay failovers by 3 s |
| A move never ends | A replica that R14 kept out of its set counted as a copy under way, and took the room of the repair that its move waited for | It takes no room, like one that is kept out for its machine. `TestAReplicaThatIsKeptOutOfItsPrimarysZoneTakesNoRoomAmongMoves` |

Two faults of the simulator were narrowed for these finds, and both were beyond the promises:

- **Restarts after a hung disk.** One member's disk was hung for good, and both other members had restarted. No process that the set names could then answer, so R6 needs all three nodes, and the partition rightly refuses.
  That is three failures at once, where one is promised. The restarts still come, after the hang has shown, and the random faults before the aging overlap as they did.
- **An old folder after all were lost.** Then no controller has a current folder, which is known issue F6. An old folder on a minority is still drawn, and so are old folders on all while the nodes can tell.

## Long searches

| seeds | commit | result |
| --- | --- | --- |
| 5,000,000 to 5,379,999 | bede43e | One stall, after the controllers' folders were lost four times |
| 1 to 1,000,000 | 6094e26 | Six stalls. Five followed a rebuild of the map |
| 1 to 200,000 | 9cd573e | Nine stalls, from the first fixes of [D34](D34.md) and [F3](F3.md) |
| 1 to 1,000,000 | 87f2dba | Clean |

None lost a write or gave a wrong answer. In the one stall after a rebuild that was traced to its end, A28's rule took a sound folder for an empty one. [A38](A38.md) replaced that rule.
Those seeds no longer play the same, so only the clean search speaks for the others.

The sixth, 131826, had two failures at once. A node that had just died was taken back into a set before anyone could notice, and the simulator then restarted the primary. R6 must wait for the dead node there.
The simulator's planned restarts now wait until no set names a node that has failed for good. Random faults overlap as before.
A review found that slightly less strict, and justified: it would wait out a bug that took a dead node back into a set for under a minute, but the condition never arose in 40,000 seeds.
