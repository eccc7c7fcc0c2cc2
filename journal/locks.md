# Locks for blocks across slots

**The problem.** A match took eleven blocks, and readers saw half of one: 1,969 of 2,117 reads of a match under way did, in one run of `tallow bench match --separate`.
[Package twophase](../internal/proto/twophase/doc.go) has the protocol. This page is about the nodes' part of it.

## Where a lock is checked

| place | verdict |
| --- | --- |
| Only before a request is logged | Not built. It can't see the keys that a script or a `SORT` pattern comes to, nor a read on another thread |
| Where a transaction opens a key | Built. No path avoids it, and a partition without locks pays two comparisons for each key |

A logged write that meets a lock can't simply wait, since its connection's later writes are in the log behind it. The disk grant had that problem already, so a lock stops the log in the same way.
The check before logging remains, to make that rare and to keep the waiters in order.

## Where the records are

Most locks last a few milliseconds, so records of their own in Pebble would be nearly all tombstones. They are an immutable value in the partition's state instead, written only when that is.
Rollbacks, snapshots and reads on other threads then need no code.

The first design had every replica try a share, and lock only on success. Locking whatever the vote lets the backups skip the trial, so a share runs four times on three replicas, not six.
A `Finish` then has to run under the limits that its `Prepare` had, or a client could force a share that was refused.

A locked key must not expire. Moving its expiry into the lock would change the key twice. Running the share at the time of its lock changes nothing, and also makes random picks and `VERSION` agree with the vote.

## Who goes first

| rule | verdict |
| --- | --- |
| Never wait | Not built. Nothing would keep a block from losing for ever |
| Wait-die | Not built. Workers arrive in order of age, so nearly every one would be younger than the holder, and die |
| Wait in the order of slots, first come first served | Not built. A block that holds one key and queues long for another is swept, and starts again at the back |
| Wait in the order of slots, oldest block first | Built. With 200 simulated workers on the same keys, at most 199 to 289 blocks passed any one. With the youngest first, 793 of 800 did |

The next `Prepare` is logged right behind a `Finish`, so a busy key is never free when a read looks. Waiting reads therefore go through the log, between the two.

## What it costs

`BenchmarkMatch` in the engine, in single runs on a busy machine, before steps were prefetched:

| µs | a block of its own | as a share |
| --- | --- | --- |
| A player's four commands, on the primary | 5.2 | 8.5 |
| The same on a backup | 6.2 | 8.4 |
| Ten updates of a board of 100,000 | 17 and 22 | 25 and 27 |

So the pivot's work does grow. A profile puts that at 2.7 µs, for a longer reply, two more look-ups of IDs and the commit record.

Four nodes on nine cores, with 60 game servers that each wait for their reply, did 2,760 to 3,240 atomic matches a second in four runs, and 2,950 to 4,190 as separate blocks.
Giving a `Finish` its lock's commands to prefetch halved its share of the nodes' time, from 8.9% to 4.6%. Prefetching and `Prepare` took that back, and the rate did not change measurably.

## What went wrong

- **A later round brought an expired key back.** It ran at the first round's time, on keys that had not been locked since then. The simulator found that at seed 17. It also found a coordinator that answered `IDREUSED` to a plain retry when the pivot did not answer, at seed 6.
- **Overload never ended.** At 3,000 matches a second offered, attempts outlived a fixed patience of 500 ms, so the sweeps gave them up and 42 a second committed. A sweep now spares a coordinator that still takes locks, and the client bounds its attempts.
- **That cure kept a dead gateway's keys locked for up to 2 s.** Each sweep let backups apply an old `Prepare`, which looked like a sign of life. Only partitions that the node leads count now.
- **A paused gateway kept one key for 4 s.** Its waiting `Prepare`s took the lock in turn, and each was swept. A sweep now turns them away. That did nothing until a gateway's several generators of IDs shared a name.
  With 30 clients, keys were then free 480 to 590 ms after `SIGKILL` or `SIGSTOP`, in eight runs. The simulator showed neither fault: it has no lagging backups, and each of its gateways runs one block.
- **A script could stop a partition for good.** It met a lock on an undeclared key while the `Finish` was in the log behind it, so the stop skipped that `Finish`. The gate still counted on it, and let the script be logged again at once, ahead of it.
  One partition logged 750,000 entries in 20 s, and ran none. A checker that mixed such scripts with blocks met this within 10 s in each of four runs, with no fault. A stop now clears the gate, and the steps that free locks are logged again first.
- **A later round popped other members.** It kept the first round's seed, but random picks also mixed in the version, which each round renews. So a script at the gateway was told of one member by `SPOP`, and removed another. A lock now keeps the first round's version for its picks.
- **A script within one slot stored other numbers than it had voted with.** An absent key's `WATCHTOKEN` came from the entry that ran it, and a changed key's `VERSION` from the round. The token is now that of the first round. The version can't be, since a key that a later round locks may be newer, so the block is refused.
- **A locked pivot lost some of its rights.** A share that only read and published was never run, so its messages were dropped. And a pivot that was locked only because of contention got the errors for other slots' limits: with eight workers on two keys, every script with an undeclared key failed. Such a block is now tried again without that lock.
- **Release 0.2 remembers some refusals.** A limit that stopped a block's second or later command was stored under its request ID as if it were the result. From level 4 it is not.

## The search

At 42f6fc0, seeds 1 to 1,000,000 passed in eight minutes on six cores, with 12 million commits and 1.7 million failovers. Each of 22 breakages is caught.
Leaving a locked key whose time has come out of a snapshot first took 25,000 seeds, so the simulator now aims moves at that moment.
