# D55: a refill beside a frozen newcomer was slow, or waited for it

**Found by** a run of the cases. A fourth node freezes as moves to it begin, and 2 s later the third comes back with an empty folder. One run in four, some partitions waited for the frozen node.

**The wait is right.** It shows when the freeze comes after the newcomer has joined some sets. With the freeze held back until then, 6 runs of 8 waited, in two states:

| in-sync set | who alone may hold an acknowledged write |
| --- | --- |
| The emptied primary, a sound backup and the frozen one | The primary and the frozen backup |
| The frozen primary, a sound backup and the emptied one | The primary and the emptied backup |

Two of three copies are gone within the 4 s after which a silent backup leaves its set, or before the frozen primary has been replaced. Neither the sound backup nor the controllers can know that it has every write, so R6 waits.
Dropping a silent backup sooner would narrow the first window only. It was not built: every short pause would change thousands of sets, and while the controllers are down that backup would not count again (R12).

**A real fault showed too.** In 15 runs of 22 the refill took 14 to 18 s, where 5 s would do. Two snapshots that were under way to the frozen node kept both of their sender's slots until their 15 s timeout.

**Fix.** When a link is lost, the snapshots for that peer move to the lane of doubtful receivers, those under way too. Eleven runs then took 5 to 8 s.

**Test.** `TestCopiesUnderWayGiveUpTheirSlotsWhileTheirLinkIsLost`.
