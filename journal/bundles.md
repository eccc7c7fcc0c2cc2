# Bundles, and the limit on updates to one board

**Decision:** a bundle is consecutive entries on one key, which a replica applies with one commit. The primary also admits like updates together. The wire and the log are unchanged.
With one update in 100 adding a member, a primary of four cores went from 130,000 updates a second to 194,000. **The goal was 400,000, and even 200,000 is not held.**

## The problem

A world event brings 200,000 updates a second to one board in its peaks. This is a primary's profile in µs an update, with 10M members and eight pipelining links, on a crowded Xeon machine.
The columns are single runs, and the same code varied by a quarter with the neighbours' load.

| stage | before | with bundles, queued adds and the precedent | floor, estimated |
| --- | --- | --- | --- |
| Admission | 1.6 | 0.5 | 0.25 |
| Decoding and prefetching | 1.0 | 0.9 | 0.5 |
| Applying | 2.85 | 2.6, of which 0.2 feeds the new ring for copies | 0.8 |
| Log and peers | 0.4 | 0.5 | 0.3 |
| **Core** | **6.0** | **4.7** | **1.85** |
| Connections | 2.1 | about 1.9 | 0.7 |
| Tree | 1.7 | about 1.5 | 1.0 |
| Pebble | 1.1 | about 1.2 | 1 |

## Where to form a bundle

| design | verdict |
| --- | --- |
| One entry with many updates, made at the primary | Not built. Entries already travel and are synced in batches, so all of the log costs 0.4 µs, mostly in copying bytes. It would need a feature level, a version for each update, and changes to the archive and replay |
| One request with many updates, made by the driver | Not built. It would spare most of the connections' 1.9 µs and the rest of admission. But 24 edges that send every 250 µs have two updates to bundle, and other clients gain nothing |
| **Each replica bundles whatever has committed** | Every client gains, nothing waits, and each update keeps its own sequence number and so its version |

## How one is applied

[Runs](runs.md) committed each entry, and carried the key's record to the next. A bundle keeps the key's handle open and commits once, which removed the carried record and the store's partial commits.
The price is that a rollback takes back every entry. So anything unusual abandons the bundle, its earlier entries are applied again as a shorter one, and that entry runs alone. Request IDs are recorded after the last entry.

Replicas cut differently, so an entry must never see the difference between what is committed and what is only in the transaction. Reading the code found these ways in which it could.

| what an entry could see | rule |
| --- | --- |
| A request ID that an earlier entry has yet to record | A bundle holds no ID twice, and `DROPREPLY` runs alone |
| IDs ageing with a later entry's time, which no rollback undoes | All entries have one time |
| The dates that the ID table knows | An entry that adds one is the last |
| The disk grant | An entry that draws on it is the last |
| The partition's version, in the watch of an absent key | It runs alone |
| The ring of changes | A pull runs alone. A mark [no longer does](cheap-marks.md) |
| Other keys, or fields that expire | Scripts, watches and such hashes are left out |

`TestNoOutcomeDependsOnWhereBundlesAreCut` compares replies, meters, grants and digests under random cuts, with limits, locks, retries and cold data. It fails if IDs are recorded early or twice.

## New members

One new member used to take the tree [back to the core](tree-off-core.md) for 128 changes. An addition is now a queued move too, with a copy of its name, and the mover enters it in the table.
So the queue is searched by name, and the core reads the table under a second lock, which the mover takes only to add. A removal still takes the tree back.

We rejected having the core add to the table itself. It would have to shut the readers out, and the mover holds that lock for up to a thousand moves.

## Each change by itself

| change | effect, in the profiles above |
| --- | --- |
| One commit for a bundle | Applying 2.85 to 2.3 µs |
| Queued adds | With 1% new members on 40M, the tree's thread had 0.15 µs of the work before, and has 1.7 to 2.2 now |
| The precedent: like updates are logged without being decoded | Admission 1.1 or 1.4 to 0.5 |
| Structures filled in place; a smaller result from the ID table; 64 entries at a time; no lock for each move | Each took a line of 0.03 to 0.15 out of the profile. Their sum was within the noise |

## The whole cluster

Three nodes with four cores each of a quiet 32-core EPYC machine, a real disk, and 40M members. Eight links kept 256 updates with IDs under way each, half of them for a fiftieth of the members. The load checked for errors, and not the scores.
These are thousands a second in three alternating runs of 2 to 3 s. The later build also has other changes.

| load | `2edc470b` | `18f1c5b9` |
| --- | --- | --- |
| Members that exist | 189, 147, 133 | 189, 189, 200 |
| 1% new members | 140, 130, 125 | 201, 194, 183 |
| The same, with the primary narrowed to two cores | 132, 123, 93 | 167, 167, 170 |
| 200,000 offered, 1% new | 112, 105, 95, with refusals | 197, 181, 175, with none, and a p99 of 275 to 449 ms |
| `SET` of one key | 305, 275, 251 | 282, 267, 301 |

An update costs the primary 10 to 12 µs in all, and a backup 7 to 9. An earlier trial on such a machine, before the precedent and the ring, gave 183 to 234 for members that exist, against 176 to 200.

## Wrong guesses

- We took the crowded machine's figures for half again too high. The quiet one was no faster.
- We expected the precedent's 0.7 µs to show in the rate. The two trials don't show it, though they ran on different machines and the ring came between them.

## What stands in the way

The primary uses only 2.2 of its four cores at its limit, and two cores give nearly as much. So one thread is full.
In the earlier trial that was the core, at 4.0 to 5.3 µs. The later one has no profile. Its 5.2 µs an update is about what the core and the connections take together, so **check first whether the socket threads had started**.

Even spread evenly, 11 µs would fill four cores at 360,000. The profile is flat: no function of the core has 0.13 µs.

| next step | estimated gain, µs |
| --- | --- |
| Bundles on the wire, which grow when edges queue | 1.3 of the connections, and 0.4 of the core |
| A loop of its own for score updates within a bundle | 0.5 of the core. We left it, since it would state a second time what a write does |
| A profile-guided build | A tenth of the core |
| The ring's changes listed once for a bundle | 0.1 of the core |
