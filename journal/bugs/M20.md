# M20: silent hubs kept a block across slots from committing

**Found by** the test of the fix of [Q1](Q1.md), which caused it. No release had it.

**How it showed.** Two of five nodes were frozen. They had a channel, and none of a block's keys. A block across slots that published there got `CLUSTERDOWN` after 1.6 s, where c65b260 commits it in 0.03 s. A pipeline of 300 blocks in one slot took 3.9 s.

**Cause.** Each census waited a fresh second for a majority of the hubs. A sweep gives up an attempt whose locks are 0.4 s old, and the next attempt took a new census.

**Fix.** A hub's silence is paid for once. With one answer in hand, a census passes over the hubs that are 0.5 s behind, as a message does. With none it waits 1 s, and later ones leave those hubs out until they answer again. That second is counted in ticks, so a pause of the primary does not use it up. One channel's unreachable hubs also no longer end the count of the block's other channels. The same block now replies in 1.3 s, and the pipeline in 1.4 to 2.1 s.

**Cost.** While most hubs are late, the count is one hub's, and may lack a subscriber.

**Test.** `TestSilentHubsHoldUpOnlyOneCensus`.
