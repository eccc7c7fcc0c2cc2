# M32: a burst of messages closed subscribers

**Found by** a tester. It came with the fix of [M5](M5.md).

**How it showed.** With no fault, 10,000 messages that matched 300 patterns closed every pattern subscriber of a gateway. A channel's subscriber at a node was once closed by 160,000 messages from scripts. That did not recur in three tries, but 70,000 messages on one topic did the same in the test's model.

**Cause.** A relay remembered its last 32,768 to 65,536 pairs of a message and a topic. One hub's link can be further ahead than that. The other hubs' copies could then have been first copies, so their subscribers were closed.
With 300 patterns the lead took only 110 messages. A burst over hundreds of slots also overran the memory of lanes, after which even first copies were dropped.

| option | verdict |
| --- | --- |
| Trust the hub that leads | No. A message is published without it if the other two take it |
| Make the leading link wait | No. It carries replies too, and a frozen hub would hold it up |
| Remember as much as the queues can hold | Chosen |

**Fix** (`pubsub/repeats.go`). One entry has the bits of 64 topics. A generation grows to 400,000 entries in a burst, and ends at 32,768 once it is 30 s old. Too many lanes now cost only messages that have been forgotten anyway.

**Cost.** By calculation, a relay that receives over 13,000 messages a second keeps about 35 MB, where it kept 5. A hub that is over 400,000 entries ahead of most others still closes subscribers.

**Test.** `TestABurstThatOneHubBringsFirstEndsNoSubscriber`.
