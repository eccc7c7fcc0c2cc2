# M21: a message could be lost silently, or repeated

**The part about hubs of release 0.3 is gone.** [No cluster serves below level 5](../one-release-back.md), so no relay meets one.

**Found by** reasoning about [message-majorities](../message-majorities.md). Only the form with release 0.3 has shown on real processes: a roll from c65b260 under load missed 20 of about 147,000 deliveries.
All forms but [the last](#a-message-that-only-a-dead-primary-knew-to-be-unsent-open) are fixed.

## Most of a set is cut off, and replaced

The primary now [verifies a set](../message-majorities.md#a-set-that-has-been-replaced) of which some member is missing.
`TestASetThatHasBeenReplacedPublishesNothing`, `TestSubscribersOfASetThatHasBeenReplacedAreEnded` and `TestRandomSplits` show it, and `TestBackupsAlonePublishNothingAndKeepNoSubscriber` does on real processes.

## A hub of release 0.3 that answers alone

Such a hub names no set, so its word was enough. It now counts as one member of the set that a new hub names, or else of the one in the relay's routes. `TestHubsOfTheLastReleaseNeedAMajorityToo` shows it.
The cost is that a channel needs a majority during an upgrade too. A publisher or subscriber at a process of release 0.3 can still lose messages as it did then, and those probably account for most of the 20.

## A message that the backup has forgotten

**Cause.** A backup could not tell a sent message from an unsent one, so it kept the latest 30,000 or so, and for half a minute more the last ID of each pair of a partition and a channel's slot.

**Fix.** Ten times a second, a backup that holds messages asks their primary how far it has published them, and drops only those (`pubsub/unsent.go`). If room runs out even so, the subscribers of the oldest are closed at once, unless their hubs have had them.
A node that has started, or taken a snapshot, also asks for a list of what is unsent, since it may never apply those entries.

| option | why not |
| --- | --- |
| Never drop the last IDs | Hubs forget too, so an old ID would close healthy subscribers at each failover |
| Have the primary push its progress | A backup that replays its log after a restart would never hear of an idle partition |
| Log the progress | An entry for each burst of messages, and a new field in snapshots |

**Cost.** One small request to each primary every 100 ms, while blocks or scripts publish. A failover now repeats only the last 100 ms of messages.

**Tests.** `TestABackupNeverForgetsAnUnsentMessage`, and the others in `standby_test.go`.

## A repeat within the skew

A subscriber that had changed relays just after a logged message could hear a new primary's repeat of it, which is dated by the cluster's time. If the hubs have had the message, subscriptions from the 250 ms before that date are now closed, unless their relay has had it too.
`TestASubscriberFromWithinTheSkewOfARepeatIsEnded` shows it.

## A first copy that 32,768 others have passed

A relay can't tell it from a repeat, and drops it. Closing at every such copy would end all subscribers of a busy gateway whenever one hub wakes from a pause. So that hub only counts as unheard since the message's time, and the rule of majorities decides.
The cost is that subscribers are closed when most hubs of a set lag that far. `TestACopyThatComesTooLateEndsItsSubscribersOnlyIfItMayBeTheFirst` shows both sides.

## A message that only a dead primary knew to be unsent: open

A primary can't reach the hubs of a block's message for some seconds, in which the entry reaches a backup's store. That backup restarts, and the primary dies before it has answered the backup's first question.
If that backup takes over, nobody sends the message, and nobody is closed. It has no test.

To close every subscriber whenever a node takes over without that answer would do so at each quick restart of a primary. The fix is to log the progress after all, so that a new primary knows whether anything is unsent.
