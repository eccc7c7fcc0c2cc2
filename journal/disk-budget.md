# The disk has a budget

## The problem

Three nodes with disks of 700 MiB were filled at 10 MB a second. They refused writes at the reserve of 35 MiB, as documented. A compaction then took the rest,
all three exited, and each restart ran the same compaction. With a reserve of 200 MiB they lived, but deleting a fifth of the keys freed nothing: Pebble compacts in step with
new writes, which were refused, and our own reclaiming waited for a quarter. A backup could refuse nothing at all.

## Options

None but the last was built, so there are no figures to compare.

| option | why not, or why |
| --- | --- |
| A larger fixed reserve | A compaction's size follows `--memory` and the data, so any fixed figure is too small somewhere, and wastes a small disk |
| A scheduler of our own for Pebble's compactions | Its interface does not say how large a compaction is |
| Let a compaction wait for space | It holds its output while it waits, and only its end frees any |
| Drop a full backup from the in-sync set | The deletes would never reach it. When all disks fill together, one node would be left out for good |
| Count what is coming, and let a compaction fail when the count was wrong | Chosen. The count keeps deleting possible, and safety does not depend on it |

## The design

`diskspace/budget.go` takes from the free space what is unflushed, what jobs will write, the two top levels of tables, and the reserve. Nodes tell their peers the rest twice a second,
and at once when its sign changes. While it is negative a node flushes every 2 s, compacts everything in steps of 16 MiB after any deletion worth the name, and rewrites blob files at 1% of garbage instead of 10%.
That also empties the top levels, so a filling disk refuses, compacts and accepts in turns until it is really full.

`diskspace/fulldisk.go` has the last resorts. A compaction fails rather than take what flushes need, and Pebble deletes its output. A ballast of 32 MiB goes when another
program fills the disk, and at each start. It is small because a machine may run many nodes. The log gives up what it keeps for laggards, which is usually more.

A backup whose disk has no byte left even then is ignored by its primaries. It will stop whatever they refuse, and the first version only added seconds of `OOM` before that.

Blob files are rewritten by Pebble itself, after our compactions have ended. At first that went at the idle pace of 2 MiB a second, and a test that waits 20 s for space failed on a busy machine.
The same test found that the count took the lowest level for the one below level 0 whenever a reclaim had emptied those between. Reclaiming then raised the count by the whole store.

## Results

One run each, on three nodes with a tmpfs each.

| case | before | after |
| --- | --- | --- |
| 700 MiB, filled with values of 1 KB | All nodes exit, also at each restart | `OOM` with 347 MiB stored and 55 MiB free; reads and deletes work |
| 900 MiB with a reserve of 200, then a fifth deleted | Still refused after 90 s | Writes work again |

The log takes up to about 220 MiB of such a disk, which is most of what is not data.
