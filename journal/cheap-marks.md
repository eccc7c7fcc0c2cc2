# What edges' marks cost the primary

**Decision:** a mark stays an entry of its own, but it joins bundles and follows the precedent. The replies to all pulls share the ring's bytes, which the core no longer copies. The wire and the log are unchanged.
With 32 edges the highest rate rose from 150,000 updates a second to 179,000, by the medians. **The marks that reads cause still cost about a tenth of the highest rate.**

## The problem

Each of 32 edges sends about 720 [marks](pulls.md) a second. Each ended a [bundle](bundles.md) and a precedent, was admitted in full, ran twice, and copied 3 KB of changes twice on the core. A profile gave them a third of its time.
The slice of `scripts/waits.sh` hid that, since only one of its gateways pulls. So `scripts/peak.sh` now imitates all the edges on a few cores. Each has a real follower, which decides when to pull and checks that each reply goes on from the last, but no members.

## Each change by itself

The primary had 8 cores of a quiet 32-core EPYC machine, a real disk and 4 million members. Each row adds one change to the row above, and has three alternating runs of 3 s. No request failed. The host withheld the most CPU in the first round.

| | highest rate, thousands a second | the core then, µs an update | at 100,000 a second: an update's median, ms | its p99 |
| --- | --- | --- | --- | --- |
| bf1e91c6 | 139, 156, 150 | 6.9, 6.3, 6.5 | 6.7, 4.8, 5.1 | 34, 15, 20 |
| Marks join bundles | 146, 157, 156 | 6.7, 6.0, 6.1 | 5.7, 4.2, 4.6 | 31, 13, 15 |
| Their replies share the ring's bytes | 168, 174, 186 | 5.8, 5.6, 5.0 | 4.4, 4.2, 3.7 | 17, 12, 11 |
| They follow the precedent (bdaedc03) | 169, 188, 179 | 5.6, 5.2, 5.4 | 5.0, 3.9, 3.6 | 16, 8.8, 11 |

The last step is within the noise at the highest rate, where marks are few. At 100,000 it took the core from 9.29, 9.24 and 9.12 µs to 9.16, 9.04 and 9.00. A backup's CPU did not change measurably.

Plain pulls share the bytes too. Those are what edges send when their clients write straight to the primary, and copying them took 0.3 s of the core's 7.1 in a profile on a cluster. On one machine the gain was lost in the noise: 4.1, 4.0 and 4.7 µs against 4.2, 4.1 and 4.5.

## How

| question | chosen | others |
| --- | --- | --- |
| Where a bundled mark's pull ends | The commit feeds the ring entry by entry, and answers each mark on the way. So the pull is at the ring's head, as a lone one is | Answering after the commit needs a second way to search the ring, an index of every version, and a rule for a later entry that replaces the set |
| Who copies the changes | A socket thread, from the ring into its output. The ring no longer reuses a chunk, so what it has lent never changes | Counting references would spare one allocation in 180 changes |
| A reply without memory | While under 6 MiB is free, a mark runs alone, and its reply can wait on the disk. If huge entries overfill a bundle's replies, the later marks get only their stored reply, and their copies pull again | Reserving the longest pull for each mark would hold 4 MiB each |
| Looking for entries that may replace the set | Those behind a precedent are passed over | |

`TestNoMarkDependsOnWhereBundlesAreCut` found one dependence at once. A set's first mark makes its ring, and in a bundle that ring took the earlier entries' changes for those of the next. So that mark runs alone.

## A long trip needs more pulls, not fewer

A reply carries 48 KB at most, and the reads of one that stops short wait for another. With four pulls in a trip of 65 ms, at 220,000 updates a second, reads at edges that send no marks took 100 ms, and 200 at p99.
A follower now counts the bytes that come in a trip, and pulls often enough for replies to be half full. In a model with a trip of 70 ms and 5 MB a second, the longest wait fell from 158 ms to 75. That has not been timed on real processes.
With marks, the same limit could keep a copy [behind for good](bugs/copy-behind-its-marks.md).

## What we did not keep or build

These three were measured at 07b42d65, which has other gains in the core, on 2 million members.

| | highest rate | pulls a second then | at 150,000: pulls a second | a read's median beyond an update's, ms |
| --- | --- | --- | --- | --- |
| As built, with four pulls in a trip | 200, 195, 212 | 7,100 | 20,000 | 0.3, 0.1, 0.1 |
| Two pulls in a trip | 212, 205, 209 | 7,200 | 13,000 | 0.9, 0.9, 0.8 |
| No reads, and so the fewest marks | 235, 228, 216 | 4,700 | 11,000 | |

| design | verdict |
| --- | --- |
| Two pulls in a trip | Not kept. Reads wait longer, and in a backlog there are as many marks as before, probably since an update that passes a read forces one |
| One confirmation for all the pulls of a commit | They have that: a mark is confirmed by the commit that it shares with the updates, and plain pulls share a round |
| One entry for all the marks of a turn | Not built. Each mark's place among its own edge's updates is what keeps a read from seeing the update behind it |
| A mark that rides on an update | Not built. Updates come in bursts, so we compute that two thirds of an edge's batches have none. The update's stored reply would have to name the version too, which takes a feature level |
| A mark without a request ID, which each ring remembers | Not built. It would spare an estimated 0.5 µs a mark on each replica, or 0.02 an update in a backlog, and needs a level and a new rule for resends |
| Names without their common start | Not built. It would spare 9 of a change's 23 bytes for these names, and nothing for random ones. Rings would need two formats during an upgrade |

## Wrong guesses

- We expected bundling to give most of the gain. The copying cost three times as much, probably since each reply's buffer was last in another processor's cache.
- We expected 23,000 marks a second in a peak. A backlog lengthens the trip, and so thins them to 7,000. But the bytes stay: 690 for each update.
- We took the core's time for each update to be a cost. Below the limit it is mostly that of many short turns, which fill whatever time there is. Only the figure at the highest rate compares well.

## What stands in the way

At the highest rate the core takes 4.6 to 4.9 µs with reads, and 4.2 to 4.5 without. At 80,000 a second, a profile gives a mark about 4 µs, spread over what any entry costs.
The primary still sends each change 32 times, which is 140 MB a second in a peak. Only a tree of edges would cut that, and [an edge that pulls from another](pulls.md#options) can send no marks.
