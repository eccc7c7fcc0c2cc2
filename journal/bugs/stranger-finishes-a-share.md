# A user fetches the replies of another's open share

**Open.**

**Found by** the author of the [owners of request IDs](../owners-of-ids.md) (a model), by reading. Their tester showed it on a cluster.

**How it shows.** A restricted user sends a node a Finish that names the attempt of another user's match, and routes it by any key of that slot which it may use. It gets the stored replies of the share, with the values of keys that it may not read.

**Cause.** A share keeps its replies under its attempt's name, so that a retry can collect them. A Finish has no commands and no request ID, so there is nothing to check against its user's rules, and that record has no owner. The name is a millisecond, the coordinator's random name and a counter. The generated IDs that a feed or a referral shows give away all but the first and the last.

**What a fix takes.** A lock would have to keep its block's owner, and a Finish would have to carry its sender's. By reading, the same check is missing from a Finish that ends a lock which is still held.

**Test.** `TestOpenBugAStrangerFetchesTheRepliesOfAShare`.
