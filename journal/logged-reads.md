# Why stock clients overloaded a board that the Go client did not

**Decision:** a logged read no longer takes a board's tree back to the core, a bundle is never undone for its time, and while the core is behind a hot key's read waits for its connection's writes.
With stock clients, 100,000 updates and 50,000 reads a second now have a p99 of 30 to 73 ms where they had 207. **The finale's highest rate at a p99 of 10 ms is still about Valkey's, and the event's about 1.5 times that.**

## The cause

A stock client's read must see its connection's earlier writes, so it follows them through the log. The Go client's callers are independent, and theirs don't.
By our estimate the finale's clumps alone put 7% of the reads there, which is one for every 27 updates. Profiles of the primary showed four costs.

| cost | why | change |
| --- | --- | --- |
| The tree was always on the core | A read in a bundle that had changed the set took the tree back, for 128 changes. The socket threads' reads were then shut out for all of each bundle, and spun | A bundle ends before such a read. The core still catches the tree up for it |
| Each backup waited for its tree's thread | It prefetched the ranks of reads that it never runs: 1.1 µs of the 7 that its core spent on an update | It does not |
| Bundles were undone and applied again | One that outlasted its slice of 250 µs was rolled back, which also took the tree back. Preemption was enough | Only its steps bound it |
| Overload fed itself | The longer a write takes, the more reads find one before them. The core's time for an update rose from 6 µs to between 11 and 20 | Such a read waits in its connection, and then runs on a socket thread |

## Each change by itself

These are the core's µs for an update, in single profiles of an overloaded or nearly overloaded finale on a crowded machine.

| change | before | after |
| --- | --- | --- |
| A bundle ends before a logged read | 11.8 | 10.6 |
| Reads wait for writes, after any turn of 1 ms | 9.1 | 7.9 |
| No rollback for time, through gateways | 6.6 | 6.6. It was found on small virtual machines, and not measured there again |

Waiting costs the updates behind that read a second commit. When one long turn was enough to start it, that wait was the largest stage of the slowest 1% in the finale's peaks: 16 ms of 30.
So it now starts only after 75 ms of long turns.

| not built | why |
| --- | --- |
| Reads always wait | About 4% of the finale's updates would take two commits at any load, which is its p99 |
| The tree's thread runs a logged read, at its place in the queue of moves | It would cost no commit and no wait. But a read that turns out to be too long for that thread can't go back to the core, whose set has moved on |
| One request confirms a socket thread's whole batch of reads | It would save the core about 1 µs a read. If it failed, its reads would be sent again behind later writes |
| Bundles on the wire | [A quarter of the core](bundles.md#what-stands-in-the-way), by estimate, and a change to every layer |

## The rates

These are single runs of 3 s on a quiet machine, with 2M members and 3,000 stock clients. Reads still waited after any long turn, and bundles were still undone for time. The figures are the updates' p99 in ms.

| | operations a second | before | after | Valkey 9.1 |
| --- | --- | --- | --- | --- |
| The finale on 8 cores | 60,000 | | | 2.8 |
| | 70,000 | 20 | 8.5 | |
| | 85,000 | 17 | 21, or 15 with four socket threads | |
| | 100,000 | | 25, or 21 | |
| The finale on 22 cores | 120,000 | | 18 | |
| | 150,000 | 207 | 30 | |
| The same through four gateways | 150,000 | | Overloaded: 139,000 are served | |
| The event on 22 cores | 90,000 | | | 3.9 |
| | 150,000 | | 25 | |
| | 270,000 | | 40 | |

On a machine whose host withheld one or two cores, with 5M members, the finale on 8 cores had 8.2 at 60,000 and 111 at 80,000. Valkey had 8.3 at 40,000 and 12 at 55,000.

With all the changes, and marks at the copies, these are from a third machine. Two figures are two runs, each beside Valkey's on other cores.

| | Tallow, by thousands a second | Valkey 9.1 |
| --- | --- | --- |
| The finale on 8 cores | 60: 4.4, 9.7. 75: 19, 8.3. 90: 26, 11. 105: 29, 17 | 65: 6.8, 3.9. 80: 15, 12. 95: 16, 12 |
| The finale on 22 cores | 90: 21. 150: 73, and 29 through four gateways | |
| The event on 22 cores | 100: 5.9. 150: 11. 200: 18. 260: 117 | 100: 22. 125: 27. 150: 63 |

The 73 is worse than the earlier 30. That may be the price of letting short peaks pass, or the machine.

We also had the primary apply in steps of 250 µs, or a quarter of its backlog, so that no stage waits for a long turn. In one run each, the p99 went from 21 to 16 at 90,000, and from 73 to 62 at 150,000, where the median went from 7.9 to 2.8.
Four pairs on a busy machine had worse tails. It was not kept, and is worth measuring again (`hasTimeToApply`).

## What stands in the way

Peaks double the rate, so a p99 of 10 ms needs nearly twice the capacity.

- **Pipelined updates still top out at 170,000 to 190,000 a second.** Of the core's 5.4 µs, prefetching takes 1.1, the engine 2.1, ending requests 0.4, admission 0.7, and the log and peers 0.8. The profile is flat.
- **On 8 cores the two socket threads fill first.** An update with its share of reads takes them 16 µs, three quarters of it in the kernel's sending and receiving.
- With eight socket threads, a sixth of their time goes on waiting for whichever of them moves members.

Neither older shortcut can go. A read costs the core 4 to 6 µs without speculation and 1 with it, and the precedent saves a tenth of an update.
