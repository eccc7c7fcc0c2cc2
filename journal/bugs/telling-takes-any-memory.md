# Feeds and notifications let one call take any memory

**Found by** a tester of the standby and the feeds, and one of stock clients (a model).

**How it showed.** A script of 3,000 `GETEX` took every replica of 256 MiB to 1 GiB, and so did 15,000 `EXPIRE` of a long name under notifications. A key of over 4,081 bytes got no event on its own channel, and its subscriber was not told.

**Cause.** Records and events were charged to nobody, so that a setting could not change what a call may do. An event that did not fit was dropped in silence.

**Fix.** From level 7 each has [an allowance](../feeds.md#giving-way) as large as the call's own, which counts in the node's budget. Past it a feed gets one gap, and a channel's subscribers are closed. Hubs take a key's long channel from other nodes. The same two scripts now peak at 217 and 194 MiB.

**Cost.** A call that leaves over 34 MiB of records or events at the smallest node now causes a gap or a disconnection.

**Test.** `TestOneCallFeedsNoMoreThanItMayChange`, `TestOneCallNotifiesNoMoreThanItMayChange` and `TestSubscriberHearsOfEveryKeyOrIsClosed`.
