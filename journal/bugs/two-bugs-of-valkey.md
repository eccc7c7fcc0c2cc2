# Two wrong answers that Valkey has since fixed

**Open.** No fix has been tried. Valkey 9.1.0 gives the same answers, and the engine's tests compare with it, so a fix needs those tests to know the difference.

**Found by** a tester who read outside documents (a model).

| how it shows | cause | test |
| --- | --- | --- |
| `ZINTER` with a weight of 0 gives a score of 0 if the weighted set has an infinite score there, and is the larger | Only the first operand's product is turned from NaN into 0 (`handler/algebra.go`, `handler/streamed.go`) | `TestOpenBugWeightOfZeroSpoilsAScore` |
| A group's lag is above 0 on a stream that a trim has emptied | The lag counts entries that were added, and not those that are left (`stream/lag.go`) | `TestOpenBugLagCountsTrimmedEntries` |
