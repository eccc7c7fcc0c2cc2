# Freeing the space of deleted data

**Problem.** After `LTRIM` removed 30% of 3.8 GB a node, the store shrank by about 2 MiB a second. At 30 GB that is hours.

**Cause.** Values of 256 bytes or more live in blob files. Freeing them takes two steps: a compaction of the tables finds them dead, and Pebble then rewrites each blob file without them. The extra pace of 64 MiB/s lasted only for the first step, which is the small one. The rewrites ran at the floor of 2 MiB/s.
The first step also waited until a quarter of all data had gone, although its cost is that of the tables alone.

## Options

| option | outcome |
| --- | --- |
| Keep the full extra pace until the garbage is at its target | Not built. Under steady overwriting the garbage hovers at the target, so the pace would jump between 2 and 66 MiB/s, and those bursts are what pacing is meant to prevent |
| Add a tenth of the garbage beyond the target each second, up to 64 MiB/s | **Chosen** (`freeingPace`). It is zero at the target, and at its limit from 640 MiB of excess |
| Compact once the loss is a quarter of what the tables hold, counting those as at least a tenth of the data | **Chosen** (`worthCompacting`). A store of large values now compacts after losing 2.5% |

## Numbers

Three nodes on one disk, 64 partitions, `--memory 1GiB`. Each holds 24,000 lists of 100 random values of 500 bytes, which take 1,196 MiB. One run each, on a busy machine, with no other load on the cluster.

| MiB in one store, after | 15 s | 30 s | 60 s | 90 s | 150 s |
| --- | --- | --- | --- | --- | --- |
| Trimming 30% of each list, before | 1,179 | 1,181 | 1,153 | 1,123 | 1,082 |
| The same, after | 1,148 | 1,077 | 991 | 964 | 964 |
| Deleting the newest 15% of the lists, before and after | 1,034 | 1,034 | 1,034 | 1,034 | 1,034 |

The gain in the second row is the pace's alone, since 30% was over the old threshold too. It ends above the data's 837 MiB because a tenth may stay as garbage when rewrites are costly ([cold-hour](cold-hour.md)).

I expected the third row to show the new threshold, and it does not: Pebble's own compactions freed data that had only just been written. The threshold matters once the data has settled in the lowest level, where `TestSpaceComesBackFromASmallShareOfLargeValues` got nothing back in a minute without it.

By arithmetic, the same trim on 30 GB copies about 15 GB, which is four minutes at the limit. That size has not been run, nor the cost to a finale beside it.
