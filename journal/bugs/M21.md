# M21: a message can still be lost silently, or repeated

**Two of five forms are fixed.** The table has the open ones.

**Found by** reasoning about [message-majorities](../message-majorities.md), whose last two sections give the causes. Only the last row has shown on real processes: a roll from c65b260 under load missed 20 of about 147,000 deliveries.

| when | test |
| --- | --- |
| Most of a set is cut off with its subscribers, and is replaced | `TestOpenBugMostOfASetIsCutOffWithItsOldMap` |
| A backup applies about 30,000 more messages, of any partition, before it takes over an unsent one | `TestOpenBugABackupForgetsAnUnsentMessage` |
| A hub of release 0.3 answers alone | `TestOpenBugTheWordOfOneHubOfTheLastReleaseIsEnough` |

## A repeat within the skew

A subscriber that had changed relays just after a logged message could hear a new primary's repeat of it, which is dated by the cluster's time. If the hubs have had the message, subscriptions from the 250 ms before that date are now closed, unless their relay has had it too.
`TestASubscriberFromWithinTheSkewOfARepeatIsEnded` shows it.

## A first copy that 32,768 others have passed

A relay can't tell it from a repeat, and drops it. Closing at every such copy would end all subscribers of a busy gateway whenever one hub wakes from a pause. So that hub only counts as unheard since the message's time, and the rule of majorities decides.
The cost is that subscribers are closed when most hubs of a set lag that far. `TestACopyThatComesTooLateEndsItsSubscribersOnlyIfItMayBeTheFirst` shows both sides.
