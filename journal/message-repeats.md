# Messages that outlive a node

This is how release 0.3 did it. The IDs and repeats remain, and [message-majorities](message-majorities.md) replaces the rest.

**The problem.** "At most once" let a failover drop messages, and two real libraries showed what that costs. socket.io's adapter never catches an error from `PUBLISH`, so one `UNKNOWN` ended the whole game server.
Celery announces a result by `PUBLISH` in a block, and looks at the stored result again only after a lost connection. The gateway hides the failover, so its caller waited for ever. Each happened in the first run with a killed node.

| option | verdict |
| --- | --- |
| Reply 0 in place of `UNKNOWN` | A wrong answer, and no help to Celery |
| Close the subscribers that may have missed something, as a failover of Valkey does | A block's message can come from any partition, so every failover would close every subscriber |
| Log every message | A commit for each chat line |
| **Give each an ID, send it again, and drop duplicates at the subscriber's relay** | Chosen. It costs 31 bytes and a map entry for each message |

A logged message's ID is its entry's position, so every replica agrees on it. Backups keep their latest messages, and send them on becoming primary, after a planned move too: they can't know which have left.

**Two traps.** Keeping only a source's highest number would drop a first attempt that another hub's message had overtaken in a move. So relays keep a set, and use the highest forgotten number only against repeats.
A repeat would also reach those who subscribed long after the message was published. It therefore carries its age, which needs no common clock with the subscriber.

The age was not enough. It allows 50 ms for clocks and leaves out the time on the way, so a new subscriber got the last messages from before its time at the next move, seconds after later ones.
Under kills, pauses and moves that befell 20 of 397 subscriptions. A relay now also drops a repeat once a later message of the same source and slot has passed, and it befell none of 406.

Celery also hung with no fault, at about its 25th task. It sends `SUBSCRIBE` without awaiting the reply, and by its source Python's collector sends a burst of `UNSUBSCRIBE`s, each of which held the connection
for a round trip to the hubs. They no longer do, and that hang is gone. A new subscription now goes to the backups at once too, without first asking a primary that may be dead. At a load average of 300, 2 of 3,000 tasks still beat their subscription.

**Pauses lost seconds of messages,** 1,149 of about 25,000 from blocks and scripts in 20 pauses of 2 to 4 s. A hub that woke with its old map took its backlog after its subscribers had left it.
So an answer from a hub that is no longer the owner now leads to a repeat. That left 51 to 478 lost: an outbox gave all its messages up with its oldest, which after a failover is a repeat almost 10 s old. Each now has its own time.

**A hub with an old map answered for subscribers that had left it.** The repeat above needs a publisher who knows of the new owner, and a client of that very node does not.
A `PUBLISH` that waited out a pause of 6 s got 0 and was lost. So did 264 of 649 at a node that was cut from the controllers for 10 s. At one that was cut from everybody, 436 of 810 were answered and lost.

| option | verdict |
| --- | --- |
| Take messages only under a lease | Backups take them too, so that a publisher need not wait for a failover |
| Refuse while the controllers are not heard | Pub/sub would stop whenever they are all down |
| A relay that leaves names the map that it goes by, and the hub refuses until it has that | Any subscriber could then stop a slot's messages |
| **A relay leaves a hub only on that hub's own word** | Chosen, for a link that lives. The hub has its subscribers for as long as it takes itself for one |
| **A hub that has heard neither a peer nor the controllers for 2 s refuses, until 1 s after it does** | Chosen, for a link that has ended. Publishers then try the new owner |

The two cuts then lost none of 879, and 93 of 513. At first the refusal failed messages that had spent their 4 s in waiting for the paused hub, so those now get the time of a repeat.

**What can still be lost.** A message whose hub dies or is cut off after replying and before passing it on, which includes those of a cut's first 2 s. Any whose subscriber's link fails.
And at a node that hears its peers but not the controllers, those for subscribers who came after it was called down. The speed was not measured again.
