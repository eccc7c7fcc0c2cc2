# M21: a message can still be lost silently, or repeated

**Open.** No fix was tried.

**Found by** reasoning about [message-majorities](../message-majorities.md), whose last two sections give the causes. Only the last row has shown on real processes: a roll from c65b260 under load missed 20 of about 147,000 deliveries.

| when | test |
| --- | --- |
| A subscriber changes relays within the nodes' skew of a logged message, and a failover repeats that | `TestOpenBugARepeatWithinTheSkewReachesANewerSubscriber` |
| Most of a set is cut off with its subscribers, and is replaced | `TestOpenBugMostOfASetIsCutOffWithItsOldMap` |
| A backup applies about 30,000 more messages, of any partition, before it takes over an unsent one | `TestOpenBugABackupForgetsAnUnsentMessage` |
| Over 32,768 messages pass a first copy. c65b260 delivered such a copy | `TestOpenBugAFirstCopyThatManyHavePassedIsDropped` |
| A hub of release 0.3 answers alone | `TestOpenBugTheWordOfOneHubOfTheLastReleaseIsEnough` |
