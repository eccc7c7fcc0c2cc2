# When a message counts as published

**The problem.** One hub's word acknowledged a message, and timers guessed whether that hub still had its subscribers. A cut-off hub lost about 100 answered messages ([M6](bugs/M6.md)), a frozen one held `PUBLISH` for 4 s ([M7](bugs/M7.md)), and a relay that had lost its hubs told nobody ([M5](bugs/M5.md)). Repeats were dated by a rough age, so some arrived twice ([M4](bugs/M4.md)). This design replaces the rules of [message-repeats](message-repeats.md) on absence, doubtful answers and ages.

## The two rules

1. **A message goes to every hub of its slot's in-sync set, and is published once most have taken it and named that set.** A subscription is confirmed once most have it, and is ended as soon as most of some set may have gone unheard.
2. **A relay delivers only the first copy of a message, and only to subscriptions that are older than it.**

| option for the first | verdict |
| --- | --- |
| One hub under a lease, whose failure closes its subscribers | Every failover would close subscribers |
| One hub, which waits for each relay's receipt | A frozen gateway holds all publishers, and a relay can't tell a dead hub from a cut link without more timers |
| Log every message | A commit for each chat line |
| A majority of all replicas | A move's target would count before relays have reached it. It joins the in-sync set only later |
| Rank the hubs' maps by version | Versions repeat after a rollback. A relay satisfies every hub's view instead |
| **A majority of the in-sync set** | Chosen, and the only one built. The cut lost 0 of 136 messages, and the cut from the controllers 0 of 595 |

| option for the second | verdict |
| --- | --- |
| An age in each copy | It leaves out the time on the way, which is seconds at a frozen hub |
| The cluster's time | Gateways know it only roughly, and a skew would drop messages with no fault. Waiting the skew out would slow `SUBSCRIBE`, which Celery does not await |
| Each source's highest number, given to a new subscriber | Kilobytes for each pattern |
| **The hub's own clock, bounded by each request and reply** | Chosen. The error is the shortest trip, and always on the side of delivering |

A logged message dates from when its entry was applied: a worker that subscribes and then finds no result must get the announcement. A new primary knows only that this lies between the entry's time and its own applying. So it asks the hubs. If they have had the message, the entry's time counts. If not, subscribers from within that span are closed. A message for which there is no room is replaced by a notice, which closes those who should have had it.

## Wrong guesses

- **A majority is enough to answer.** The next message, from another relay, could then pass at the third hub. A publisher now also waits for each hub that is under 0.5 s behind.
- **First copies come in order.** Not from a hub that has joined in midstream. Its copies now wait 0.5 s. With no fault, the independent check still found 2 messages out of order at new subscriptions, which a poor first reading of the clock had made seem owed. Stamps now carry that error.
- **One highest number serves all of a slot's topics, and a repeat below it can be dropped.** Under 52 faults one subscriber silently missed 4 messages. That is the likeliest cause, though it was not traced. The number is now by topic, and a repeat that is surely owed is delivered late. The same seed then missed none.
- **Only the present sets matter when a link is found dead.** One of 1,000 random histories lost a message to a set that came and went meanwhile. Relays now remember such sets, and for patterns a hub names those of all its partitions, in sync or not. The first guess at that history was a majority whose receipts lay seconds apart. That is a hole too, so such a message is sent once more.

## Costs

- Three or five times the traffic between relays and hubs, and the latency of the slowest prompt hub. A hub that freezes costs each relay 0.5 s. The speed was not measured again.
- A channel stops, and its subscribers are closed, while most of its set is out of reach. Any one replica used to do. A pattern needs that of every partition.
- A block or script that publishes replies after its messages are published, or after 0.75 s.

## A set that has been replaced

**The problem.** Most of a set can be cut off with its old map while the primary replaces it. Both sides then had a majority of some set, and neither heard the other ([M21](bugs/M21.md)).

**The rule.** A relay that does without any member has the set verified by its primary, as a read is confirmed: the primary asks a quorum of its backups whether they know a later epoch (`pubsub/verifier.go`).
A publisher does so after posting, once for all messages in line. A subscriber does so every 2 s, and is closed after 4 s of failures. Any hub passes the question on, so a relay need not reach the primary itself.

| option | verdict |
| --- | --- |
| A lease for hubs, from the controllers | Not built. It trusts clocks, every change of a set would have to wait it out, and channels would stop with the controllers |
| Count the primary's receipt among the majority | Not built. One cut link would stop a relay's channel. And the primary may be the one that is cut off, having asked for a change that it never hears of |
| Verify every message | Not built. Two more trips with no fault |
| **Verify only if a member is missing** | Chosen. With no fault it costs one lookup at each hub |

A whole set can be replaced too, if its primary has asked for a set that keeps less than a quorum of it. Such a primary commits nothing meanwhile, and its hub now takes no messages. Any other set that it has asked for is part of its answer, and a message must meet every majority of that as well.

**Cost.** A dead primary holds `PUBLISH` until the failover, as it holds writes. If no failover comes, as with the controllers down too, the channel stops and its subscribers are closed, and so are those of all patterns.
That can't be avoided: the backups then have the very inputs that they have when the primary and the controllers are behind a cut, replacing them. Four tests had expected a majority to publish without any primary, and now strike a backup, or let a failover follow.

## Release 0.3

A link's first request shows which release the other end has, so no feature level is needed. A new hub publishes for an old relay through its own. At first an old hub's word was enough; it now counts toward a majority ([M21](bugs/M21.md)). Two rolls from c65b260 under load missed 3 and 8 of about 100,000 deliveries each, mostly between old gateways as an old node stopped. A roll of c65b260 onto itself missed 37. A roll of the new build onto itself missed none.

## What remains

A gateway or Go client of release 0.4 verifies no set, and no process does below level 6.

## Second reader

**"That can't be avoided" holds only while a primary may replace its backups without them.** If a new set needed most of the old to agree, two backups could go on publishing with no primary. A primary that had lost both would stop the channel instead.
So this is a choice between two stops. It is the same choice as for writes, and it ends in an error and loses nothing, so nothing is reopened.
