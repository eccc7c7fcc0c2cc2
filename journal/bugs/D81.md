# D81: a pipeline of `ZRANGESTORE`s of a set's longer members filled every disk

**Found by** a tester, against the fix of [D57](D57.md)'s regression. A set had 20,000 short members and 500 of 4 KB on top. 500 ranges of those took 369 MiB, and the nodes exited, again at each start.

**Cause.** A range was forecast by the set's average member: 55 KB for 2 MB. So was what a large removal or pop keeps.

| case | fix |
| --- | --- |
| A range of a set that is in memory, or that the command loads | Its members are measured. Over 1,024 take a survey ([D80](D80.md)) |
| Members that can't be seen: a cold set that is streamed, or a key that is yet to be made | With under 2 GiB of room they count at their longest |
| Unapplied writes may shift the range | The call waits for them, unless its worst case is small beside the room |
| What a removal or a pop keeps | With under 2 GiB of room it is measured, if the set is in memory |

**Result.** The same pipeline stores 64 ranges and gets `OOM` for the rest, with 242 MiB free.

**Cost.** Pipelined ranges of 10 members on a roomy disk: none shows beside the noise of a loaded machine (44,200 and 101,600 in 4 s, against 46,600 and 59,600 before). With little room, a large range of a cold set may need room for the whole set.

**Not covered.** A cold set that is cut by rank, a range that its own block shifts by a removal, and unseen members with 2 GiB of room still go by the average. `SPOP` picks at random, so the average suits it.

**Left open in 0.2.** The worst guess that was left is from [D79](D79.md): a block that writes, stores a `SORT ... GET`, and copies that. With 563 MiB free, 40 copies of 30 MB were admitted, and the block did not reply.
Charging each copy the limit on a call would refuse a few tiny ones on a roomy disk.

**Closed** by [a grant in the log](../disk-grants.md), which replaced all of these guesses.

**Tests.** `TestCopiesOfASortThatFollowsAChangeCannotFillTheDisk`, `TestStreamedResultNeedsSpaceForItsTrueSize`.
