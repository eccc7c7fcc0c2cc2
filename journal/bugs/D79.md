# D79: `SORT ... GET ... STORE` from many clients at once filled every disk

**Found by** a tester, against the fix of [D57](D57.md). With about 300 MiB free, 24 clients each stored 30 MB in a partition of their own. All three nodes exited, and again at each start, since they replay those entries.

| cause | fix |
| --- | --- |
| The forecast was the size of the sorted key, and left out what `GET` fetches | With room for fewer than four calls at their limit, the primary measures the result in a survey ([D80](D80.md)). So it does in a block with other stored results, which may copy it |
| Each partition could have one under way | A node has as many as fit in a quarter of its room at their limit, or else one. Partitions wait in turn (`exec/engine/fetchers.go`) |
| Each primary gave away the same room | The free space, reserve included, must hold three such results |
| A block that writes before it sorts can't be measured | The free space must hold the limit on one call. What it stored is promised afterwards, until the backups' room shows it |

**Result.** The same load stores 6 results and gets `OOM` for the rest. No node exits.

**Cost.** 24 clients stored tiny sorts through a gateway on a loaded machine: 1,690 a second with 20 GiB free (1,640 before), and 640 with 1.4 GiB. A measured sort runs twice on its primary.
A block that writes before such a sort gets `OOM` on a disk with less free than the limit, 256 MiB by default, however small its result.

**A regression,** found by a tester: on a disk that was 98% empty, one sort of 9 s kept tiny ones in other partitions waiting until they were refused. With 2 GiB of room, one that can be measured now is, and takes no turn.

**Rejected.** Promising each its limit would refuse all but a few small ones a second. Taking turns alone would still admit one result that is larger than the disk's room.

**Not covered.** Copies that a block makes of a sort that can't be measured are forecast by the sorted key. The padding of `SETRANGE` is not forecast: it compresses, and 3 GB of it from 24 clients did no harm with 190 MiB free.

**Replaced** by [a grant in the log](../disk-grants.md).

**Tests.** `TestPipelineStoresWhatFitsAndNoMore`, `TestWriteRunsOnlyIfWhatItStoresFits`, `TestPartitionsTogetherAreGrantedNoMoreThanTheDisksHave`.
