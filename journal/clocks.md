# What time it is

## The problem

Expiry and the forgetting of request IDs can't be undone, and both rest on the time. Release 0.1 had four faults here, the first three shown on real processes.

| fault | cause |
| --- | --- |
| One wrong clock of three deleted 120 of 200 keys at a restart | A node took the majority of the peers that it happened to hear, and broke a tie with a controller's clock, which was the wrong machine's again |
| After clocks that ran ahead were put right, writes got `IDEXPIRED` and nothing expired | A partition's time and its ID horizon could only rise |
| A gateway with a wrong clock refused every write | It dated IDs by its own clock |
| On busy cores a partition's time was reported up to 150 ms ahead | The monotonic clock was read at the start of a turn, and the wall clock later in it |

Only the chosen designs were built. The others fell to a counter-example each.

## Who counts the votes

| option | verdict |
| --- | --- |
| Each node, among its peers, against the number of their machines | A node with few partitions has peers on two other machines. Two wrong machines of five are then a majority of its three |
| Each node, with links to every machine | A link to each, for a few bytes a second |
| **The controllers' leader** | It already hears every node four times a second, and no node starts without it. Chosen (`b2a3d99`) |

The leader sorts the machines' clocks. With `n` machines in the map, heard or not, the time is the latest that a majority has reached, and it counts if a majority has not passed it by over a second.
That one rule covers two of three that agree, and also three that all differ, where it gives the median. Delay only makes a vote look early, so the time is never ahead of right clocks.
Nodes keep the time on their monotonic clocks and report it back, so a new leader learns it from them and nothing but an epoch number is replicated.

The epoch is in the map for a reason that took a while to see. If nodes follow a step each at its own moment, a failover can go from one that has followed to one that has not.
The partition then goes forward, back and forward again, and its keys age by the step twice. A new primary always has a newer map than the old one acted on, so an epoch in the map can't go back.

Without a majority there is no safe guess. The earlier of two clocks looks safe, but `SET k v EX 3600` under a clock a year behind vanishes when the right time is learned.
So such a node stamps 0 and serves only the calls that don't involve expiry.

## Taking a partition's time back

| option | verdict |
| --- | --- |
| Lower the time, and keep absolute expiries, as Redis does | Expired keys must first be purged on every replica, and a 60 s lock taken under a clock a year ahead lasts a year |
| Rewrite every expiry | One log entry whose cost grows with the partition |
| **A time line of the partition's own, and an offset to Unix time** | Constant cost, and no key can come back, since that line never falls. Chosen (`4eb3c88`) |

The first version on paper had a new way to lose data. If most clocks wrongly go back, as after a dead clock battery, and are then put right, every key ages by the return.
Release 0.1 lost nothing there. So a step forward that makes up for the whole offset cancels it. The price is that a restart after a long idle spell looks the same, and keys then live longer once.

## Taking the ID horizon back

Lowering the horizon would run forgotten IDs again. But a clock that jumps skips dates, and the right time is usually among those. The table now notes up to eight such gaps as they happen,
preferring those that are long for their distance. After a correction it refuses only the dates outside them.

That leaves a case which no record of dates can solve. If clocks are an hour ahead for three hours, the right time has already been used and forgotten. A fresh ID of that date can't be told from an old one,
unless it proves that it is new. So each correction starts an era, a refusal names it, and the Go client puts it in its IDs. IDs that users date themselves are still refused on those dates.
Keeping every digest instead has no bound.

The client replaces an ID only while no attempt is in doubt. The refusal has to come before the log: one that came from applying would let later writes of the same stream pass it.

## Measurements

Three nodes and three controllers on loopback, with 8 partitions, on a busy 32-core virtual machine.

| what | before | after |
| --- | --- | --- |
| From starting everything to the first `SET ... EX`, median of 9; before is the parent of `b2a3d99` | 0.26 s | 0.26 s |
| Stamps ahead of the clock, with the cluster and 12 spinning loops on one core for 40 s; before is release 0.1 | 1 of 2,662, by 1.8 ms | 0 of 2,561 |
| Clocks 20 s ahead for 30 s and then right for 30 s, retention 3 s: gateway writes that failed | not run | 0 of 978 |
| The same run: IDs dated by the client, resent as their dates came round, that ran twice | not run | 0 of 532 |

The second row did not reproduce the 150 ms, so it shows little. `TestLongTurnDoesNotPutTheTimeAhead` forces that pause instead.

The simulator catches each of seven breakages of these rules. The slowest to be caught, within 1,545 seeds, was a primary that stamps by a new clock before its log says so.
It does not run the engine, so the offset and the gaps are checked by the engine's and the table's own tests.

## Wrong guesses

- A leader that outlives all the nodes still knew the time, so "stop every node" no longer accepted a leap. A simulated scenario showed it. The leader now forgets the time when it hears nobody. `tallow clock accept` has since replaced that way ([F4](bugs/F4.md)).
- A suspension would have counted twice: once in the controllers' word, and once when the node noticed it. The node now accounts for sleep before it takes their word.
- The controllers had the same flaw as the nodes: they read their clock and then drained a queue, so a report could seem to arrive before it did.
