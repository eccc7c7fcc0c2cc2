# M9: taking one channel from a user lost messages of the others

**Found by** the review of c65b260.

**How it showed.** After `ACL SETUSER`, a Go client missed messages of a channel that it kept, and its subscription to the lost one waited with no error.

**Cause.** The node closed the relay's whole link, and the relay retried a refused topic for ever.

**Fix.** The hub drops only that topic, and tells the relay, which ends its subscriptions with the error.

**Cost.** A relay of release 0.3 can't be told, and no longer regains the topic by itself if the permission returns.

**Tests.** `TestARevokedTopicEndsOnlyItsOwnSubscribers`, and `TestUsers`, which used to expect the link to close.
