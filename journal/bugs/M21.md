# M21: a message can still be lost silently, or repeated

**Three of five forms are fixed, and one is narrowed.** The table has the open ones.

**Found by** reasoning about [message-majorities](../message-majorities.md), whose last two sections give the causes. Only the form with release 0.3 has shown on real processes: a roll from c65b260 under load missed 20 of about 147,000 deliveries.

| when | test |
| --- | --- |
| Most of a set is cut off with its subscribers, and is replaced | `TestOpenBugMostOfASetIsCutOffWithItsOldMap` |
| A backup applies about 30,000 more messages before it takes over an unsent one, and then goes on so for over 30 s, or in over 16,000 pairs of a partition and a channel's slot | `TestOpenBugABackupForgetsAnUnsentMessage` |

## A hub of release 0.3 that answers alone

Such a hub names no set, so its word was enough. It now counts as one member of the set that a new hub names, or else of the one in the relay's routes. `TestHubsOfTheLastReleaseNeedAMajorityToo` shows it.
The cost is that a channel needs a majority during an upgrade too. A publisher or subscriber at a process of release 0.3 can still lose messages as it did then, and those probably account for most of the 20.

## A message that the backup has forgotten

A backup now keeps the last ID that it has dropped, for each partition and slot of a channel. When it takes over, it asks the hubs for each, and has that slot's subscribers closed if they have not had it. Closing without asking would end the subscribers of every busy channel at each failover.
The cost is up to 32,768 such records, and needless closings if most hubs have restarted or forgotten the ID. `TestAForgottenMessageEndsItsSubscribersOnlyIfItWasNotSent` shows both sides. To drop the bound, a primary would have to tell its backups what it has sent.

The table's first row was not attempted. A subscriber can't tell it from one dead node while the controllers are away, so it takes a lease for hubs, and closing in that case too.

## A repeat within the skew

A subscriber that had changed relays just after a logged message could hear a new primary's repeat of it, which is dated by the cluster's time. If the hubs have had the message, subscriptions from the 250 ms before that date are now closed, unless their relay has had it too.
`TestASubscriberFromWithinTheSkewOfARepeatIsEnded` shows it.

## A first copy that 32,768 others have passed

A relay can't tell it from a repeat, and drops it. Closing at every such copy would end all subscribers of a busy gateway whenever one hub wakes from a pause. So that hub only counts as unheard since the message's time, and the rule of majorities decides.
The cost is that subscribers are closed when most hubs of a set lag that far. `TestACopyThatComesTooLateEndsItsSubscribersOnlyIfItMayBeTheFirst` shows both sides.
