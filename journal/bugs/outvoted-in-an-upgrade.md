# A refilled node of 0.4.0 was outvoted during an upgrade

**A fault of the test, now fixed.** No release has this bug. The cause is [at the end](#the-cause), after the searches that missed it.

**How it showed.** A node of 0.4.0 was emptied, and filled by snapshots from a primary of this release. Three seconds after its start, an audit found its copy of one partition to differ from the other two. It was replaced, and no client's check failed.
That partition had provisional pops and scripts that stop the log. The old node may have been its primary by then, since the test moves every partition to it.

**Not reproduced.** About 280 such refills under the test's loads, with audits two to four times a second, found no difference. Some had moves to the old node and back, and some had large writes beside them. Nor did 17 refills within this release, or thousands of audits with either release as the primary.

**Where to look.** The digest covers more than keys: the disk grant, and each open pop's `Work`. A difference in those would be gone soon after.

The test's own steps were then looped 39 times on two cores each, with fresh data before each of 156 refills and a move to the refilled node after it. No audit differed. A reading of the engine's changes since 0.4.0 found no cause either.

The logs of one mixed cluster under those loads, 39,344 entries in six partitions, were then replayed by both engines, and compared by digest. In five partitions that was after each entry, and each run or bundle cut at random, as primary and as backup, with a snapshot of this release installed about every 16 entries.
The sixth got only 0.4.0's runs, and far fewer snapshots. No digest differed. So the cause is unlikely to be in what an entry does, or in what a snapshot carries. A race with work in the background is not ruled out.

A further reading asked whether a pop's `Work` could differ in a process that has just started. In 0.4.0 it counts neither a miss in the cache of scripts nor the growth of a reply's buffer, and the meter's charges have not changed since.

A disputed audit now logs which parts differ (`snapshot/parts.go`). A node of 0.4.0 sends no parts, so that will name the part only if the fault shows within this release.

## The cause

It showed again on a starved machine, in the rolls from 0.4.0 and from 0.5.0. The second named the part: "locks or open pops".

Pops were the wrong guess. A build that logged every pop's lock gave the same lines at all three nodes, for 22,000 pops. A build that logged a hash of all locks after each entry, run in the test itself, differed in five runs of five, and always from a Prepare on.

The test's lagging node runs a patched release, whose primaries give small disk grants. The patch changed the constant `fewestPartitions`, from which every replica also computes the disk space in a share's lock. So that node differed for as long as any block was prepared, and an audit noticed only if it fell in those milliseconds. The searches above saw nothing, since they used the release as it is, or sent few blocks.

The patch now changes only the size of the grants. An audit samples the state, so a hash after each entry is the quicker way to look for a brief difference.
