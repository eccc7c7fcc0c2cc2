# Two rebuilds issued one incarnation

**Found by** the simulator: seed 1099511828541 stalled with a replica that was never ready.

**Cause.** A rebuild of the map added a fixed million to the highest incarnation on offer. The first rebuild admitted one process, as 1000004.
A twin then took that node's name on another folder, and all the controllers lost their disks again. No offer showed the first rebuild, so the second started from the same numbers,
and admitted the twin as 1000004 too. The simulator, which finds a process by its incarnation, sent the twin's frames to the first, by then dead.

**Which side is wrong.** The stall is the simulator's, since real nodes dial an address. But they accept a link by the incarnation that it claims. Had the first process still run, cut off from the controllers only,
its peers would have taken its frames for the twin's. Its epochs repeat too. It could log nothing, since its map has every partition sealed, but it echoes rounds, and a primary counts an echo without looking at the era.
So it could confirm a read for a primary that its twin had helped to depose. This is from reading: no run got that far. It breaks R2 all the same, so the fix is in the controllers.

| option | verdict |
| --- | --- |
| The simulator passes over dead processes | Hides the repeat |
| Links name the era of the process's welcome | A new format, and a second number to compare wherever an incarnation is |
| The gap comes from the founding's random ID and the map's version | Chosen. With 2^40 gaps, two rebuilds of 200 nodes overlap about once in 3 billion. Numbers stay exact in JSON for thousands of rebuilds |

**Test.** `TestTwoRebuildsFromOneMapIssueDifferentIncarnations`. The seed passes with the simulator unchanged.
