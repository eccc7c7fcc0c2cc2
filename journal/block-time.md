# The time of a block

**The problem.** The slots of one block ran at different times, so a key could expire between two of its commands ([L2](bugs/L2.md)).

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| The coordinator names a time beforehand | Its clock may be wrong, and a partition can't go back to a time: what has expired since may have been swept, or been seen as absent |
| Always lock every key, and then run at the latest lock's time | Exact, but a commit more for every block, and a hot board can't be locked |
| Check only the expiries that a block finds, and retry | It misses those that the block sets. With `PX 1` no retry would ever pass |
| Check those that it sets too, and lock everything at the retry | Keys no longer vanish, but equal lifetimes still end at different times, so a later block sees half of this one |
| **That, and one reading of the clock for all commands** | Chosen |

## The design

A vote has a span: when the share last took a key, the first expiry that it found or set, and the time that its commands read, if any. The store and the handlers note these as they go, so no list of commands has to be kept right.

The latest of the first votes is the block's time. A share that would do otherwise at that time votes again, before any script or recipe has seen its replies. Its lock moves forward to that time, but never past its own partition's. So a client can't expire anything early by naming a time, and no key comes back after a block has seen it gone. The coordinator waits for a partition that is behind.

Keys that are taken later, the pivot's among them, are right as long as nothing in the block expires by then. Otherwise the attempt is dropped, and the next locks all its keys in the first round. The same check precedes a remembered failure, and the replies of a block that reads without locks.

The pivot decides inside the log, and replicas hold different lower bounds for a large hash's next expiry. It looks at the hash's records when that bound would matter.

## Cost

A block in which nothing is about to expire, and whose locked slots don't read the clock, takes the same rounds as before, with about 20 bytes more in a step.

| block | more |
| --- | --- |
| A relative expiry or a stream command outside the pivot | One round of votes, unless that slot's vote was the latest |
| `TTL`, `PTTL` or `TIME`, if the slots don't answer within one millisecond | Another attempt, which locks the pivot too. A block that only reads then takes locks |
| Something expires while it runs | The same |

Mean milliseconds for a block on three slots, in three alternating runs of 40. Both gateways used the same three nodes of this build, on a crowded machine, so the noise is as large as the differences.

| block | gateway of c65b260 | this one |
| --- | --- | --- |
| Three `SET` | 5.7, 4.6, 4.8 | 4.5, 4.7, 5.9 |
| Three `SET ... EX` | 4.4, 4.5, 4.0 | 4.2, 5.0, 6.1 |
| `GET` and two `PTTL` | 2.6, 3.3, 3.2 | 3.3, 4.5, 13.1 |

## What remains

- A pivot that can't be locked may act as of the votes' time, if it holds only keys that exist and are no hashes. Otherwise its keys but the board are held, as far as the block names them ([U20](bugs/U20.md)). [Open shares](open-shares.md) have replaced both.
- A relative expiry counts from the block's time, which is within the call, though the pivot may look at its keys a commit later.
- A gateway or Go client of release 0.3 sends no times, and is not protected.

## Wrong guesses

- Each round gave a share's keys a new version, and a script may not read one that can still change. A second vote would thus have refused scripts that used to work. A round that takes no new key now keeps the version.
- The retry reserved keys in a pivot that it then had to leave unlocked, which made a malformed Decide. The simulator found that at seed 776.
