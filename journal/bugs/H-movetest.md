# H: tests of moves that assumed a quiet machine

**Found by** a review, and seen to fail on a swamped machine. They wrote to a fixed primary, compared epochs, and took the benchmark's refusals for overload as failures.

| assumption | now |
| --- | --- |
| The primary stays where it was | Set-up writes go through the Go client, and a wait for a copy looks at every node |
| No node is starved for 125 ms | Still assumed: a longer `--silence` and [a fair trial](H.md) were both weaker. The three tests are single trials at the default again, and passed 60 runs each on a busy machine |
| The machine can carry 1,000 operations a second | The benchmark's clients wait out refusals (`--patient`). Any error still fails the test |
| An order arrives within 3 s of a pause | It is given again if the target was already marked down |

No rate, size, limit or seed changed.
The simulator's `move_under_load_is_one_handover` also requires that a move ends one epoch.

**Tried first:** waiving those checks after any unplanned failover, and allowing refusals as errors. A review found that weaker, since the move itself might have caused them.
A disk that stalls for over a second can still fail the three tests.

## A second review, against 3df9cb8

| change | verdict |
| --- | --- |
| `--silence 4s` in all three | **Weaker.** With a source patched to freeze for 0.8 s as its copy starts, `TestMoveKeepsRequestIDsAndSetsOffNoFailover` passed. The setting is gone |
| Reads after a move were repeated after any error | **Weaker.** They are now repeated only after `MOVED`, `TRYAGAIN`, `CLUSTERDOWN` or `UNKNOWN` |
| The patient client | As strict. The client of 3df9cb8 also retried every `TRYAGAIN` until its timeout. No test shows that a move sheds nothing from a default client |

A third review found the checks of epochs and snapshots as strict as at 3df9cb8. Two looser steps were then put back: the retry under `ONCE` after a move allows no error, and the laggard's copy must still be running when the log grows.

A fourth found that the wait for a copy also ended once that was installed. Made to look late, `TestMoveSurvivesADeathInEachPhase` passed with no death during a copy.
A death now counts only if the source was seen sending. One that comes late is still judged, and another move gets one; three misses fail the test. `TestPartitionRefusesWhenItsOnlyWholeCopyDies` fails at once.
