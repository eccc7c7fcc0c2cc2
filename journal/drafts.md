# Reads on the socket threads, as drafts

The code now calls a draft a speculative read.

**Decision:** a socket thread runs a simple read of a hot key, and submits the request with its reply attached. The core accepts that draft or drops it.

## The problem

At 0cd3c24 a rank cost the board's core 3.4 µs on a Xeon, and a page of ten 5.5. A world event peaks near 600,000 reads a second, which is more than two such cores before any update.

## Who answers

| design | the core's part in a read | verdict |
| --- | --- | --- |
| The thread answers, and asks the core for one confirmation a batch | 0.3 to 0.7 µs in a sketch | Holding in a failover, redirects, a refusal's effect on the pipeline behind it, deadlines and load figures would all be written twice. A write behind a read waits a round |
| Backups answer | None | In a sketch the cluster used 15% more CPU, and p99 doubled |
| **The thread drafts, and every request still passes the core** | About 0.5 µs | The core never looks at the payload or the reply. From acceptance on, it is an ordinary read that waits for its round |

We had expected a trip through the core to be the thing to avoid. It is five cache lines, fetched 32 requests at a time.

A draft is right if it ran after the read arrived, on a state that includes this epoch's marker. So sharing knows nothing of who leads.
The hard part was order within a connection. An earlier read may fall to the core, run later, and so see more than the draft behind it.
Refusing drafts behind any such read never ends on a connection that is always busy. The core instead notes the last entry that each connection has seen there, and compares.

## What the threads read

| design | verdict |
| --- | --- |
| The whole store, between the core's turns | Not built. A turn lasts up to milliseconds, and reads write to the cache too |
| A second set of handlers for ranks and pages | The sketch. It would have to repeat limits, expiry and locks |
| **A private store for each thread, which is shown one key** | The ordinary engine runs on it. Anything else looks like a miss, which ends the attempt |

Key locks and scripts were added at the same time, and needed nothing here: the lock check reads the partition's state, of which the mirror has a copy.

A key is shared from about 250 requests a second. The core keeps colder keys, large hashes, sets and lists, blocks, errors, and replies over 4 KiB, for which no memory has been found yet.
So a load that is spread over millions of keys gains nothing from this.

Writers take a spin lock for each transaction, which is one run of up to 32 updates. A reader that loses its processor inside the lock holds up the core.
On a host that withheld most of the machine's time, that was 7% of the core's samples. Most of it came from renewing a shared key, which no longer takes the lock.

## The profile

The event's mix at 100,000 a second, with 3M members and 3,000 connections, on 8 cores of a busy EPYC virtual machine. These are shares of the primary's CPU.

| part | % |
| --- | --- |
| Polling and sleeping, all threads | 40 |
| `sendto`, with the loopback's delivery and the client's wake-up | 20 |
| `recvfrom` | 2.9 |
| Parsing and ordering | 4.4 |
| Drafts, without waiting for the lock | 8.0 |
| Waiting for it | 2.2 |
| Rendering | 1.4 |
| The core: admitting all requests, drafts or not | 1.1 |
| The core: handing them back, mostly waking threads | 1.3 |

Of 676,536 drafts, 1,320 were dropped. Top pages were 1.1%, and part of the rendering, so **no cache of them was built**. No function of parsing or ordering had 1% to itself.
