# Blocking pops

**Problem.** No job queue ran, since they all wait with `BRPOP` or its kin. Workers that polled instead had each empty `RPOP` synced on three disks, with a request ID kept for it.

The rates below are from before pops without a request ID became [provisional](provisional-pops.md).

## Where a pop waits

| option | verdict |
| --- | --- |
| Log the wait, so that backups know the waiters | Not built. Every timeout would be logged, and a connection dies with its primary anyway |
| The node only says "there is something", and the gateway then pops | Built, for keys in several slots. It takes a second commit, and another client can get in between |
| The pop itself waits at the primary, and is logged right behind the push | Chosen for one slot. The two share a sync |

Medians in µs, for jobs of 64 bytes on 12 quiet cores, in two runs. Valkey 9.1 is one server that syncs every write. The rate is that of 32 pushers and 32 workers on one list.

| | job arrives after the push's reply | from the start of the push | jobs a second | the same, of 64 KiB |
| --- | --- | --- | --- | --- |
| Valkey | 4, 3 | 613, 588 | 21,500, 23,200 | 6,800, 5,400 |
| node | -3, -4 | 867, 965 | 29,900, 21,500 | 3,400, 2,400 |
| gateway | 57, 63 | 976, 1,159 | 24,300, 18,900 | 2,700, 2,000 |
| Go client | 8, 9 | 1,020, 1,263 | 31,100, 25,000 | 2,900, 2,400 |
| gateway, three slots | 355, 337 | 1,185, 1,340 | 14,400, 12,600 | |
| Go client, three slots | 290, 325 | 1,287, 1,495 | 15,800, 13,400 | |

The first column's p99 was below 0.2 ms at a node and in the Go client. At the gateway it was 3.2 and 0.3 ms, and across slots between 0.9 and 7.2 ms. Those tails were not traced.

## What keeps it exact

- A woken pop may find nothing, so its entry says whether it has time left. If so, no replica stores its reply. That makes waking a guess which costs only time.
- A wait can outlast its request ID. So the client waits in rounds, each with a new ID and with its age, which keeps its place in line. Only a round whose outcome was lost ends with a logged entry.
- Two attempts under one ID can both be parked, as after a broken connection. The entry that stores the reply wakes the other, or the element would wait for the next push.
- Connections keep the timers, so that no tick of the core has to look through the waiters.

**A wrong guess.** It seemed safe to log a waiter behind any push that names its key. Behind `SET q x` and a failing `RPUSH q`, it got `WRONGTYPE`.
Now nobody is woken ahead [unless the key's content is known](waiter-order.md). A script that does so to a key it does not declare can still cause that error, which takes nothing.

**Three more, about keys in several slots.** A later test with contending workers found them.

- A pop that lost its element to another client replied null if its time was over, though a later key was full: 130 of 1,500 with a timeout of 1 ms. It now tries every key that it saw stocked.
- A pop under the caller's ID watched its source, so as not to store an empty reply. Every other push or pop failed the watch, and after eight failures it ran regardless, and could store a null with time left.
  Now the block itself ends without a stored reply if it finds nothing. Eight workers took 329 jobs in 8 s before and 927 after, in one run each on a busy machine.
- Two attempts of a `BLMOVE` under one ID waited, and only one was woken, since the reply was stored by a block. Now all attempts are told together.

## Empty polls

A node answers a pop of absent keys like a read. It can't do so under the gateway's ID: if the reply were lost, the retry could take what was pushed behind it.
But the gateway already sends an `EXISTS` ahead of a pop, so it answers from that. 50,000 polls now add no byte to any log. The Go client sends no such read, and its `LPOP` is still logged.

## Beside the finale

The p99 of an update in ms, at 30,000 operations a second on 500,000 members, in alternate runs of 8 s. The idle clients were 10,000 waiters and 3,000 subscribers at a gateway.

| waiters' keys | without them | with them |
| --- | --- | --- |
| spread over all slots | 5.4, 6.5, 8.3 | 7.3, 5.1, 3.4 |
| half in the board's slot | 6.9, 7.8, 4.0 | 6.0, 11.9, 7.2 |

The disk was shared with other work. These runs rule out a large effect, and not a small one.
