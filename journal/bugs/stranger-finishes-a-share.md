# A user fetches the replies of another's open share

**Found by** the author of the [owners of request IDs](../owners-of-ids.md) (a model), by reading. Their tester showed it on a cluster.

**How it showed.** A restricted user sends a node a Finish that names the attempt of another user's match, and routes it by any key of that slot which it may use. It gets the stored replies of the share, with the values of keys that it may not read.

**Cause.** A share keeps its replies under its attempt's name, so that a retry can collect them. A Finish has no commands and no request ID, so there is nothing to check against its user's rules, and that record has no owner. The name is a millisecond, the coordinator's random name and a counter. The generated IDs that a feed or a referral shows give away all but the first and the last.

**Fix.** From level 7 a node writes a restricted user's name into each Prepare and Finish. A lock keeps its block's owner, and so does the record of an open share's replies. A stranger's Finish changes nothing and gets no replies, and its Prepare replaces no share.

**Cost.** A hash for each such step of a restricted user. A user who loses its last unrestricted rule in the middle of a block leaves that to the sweeps.

**Tests.** `TestAStrangerGetsNoRepliesOfAShare` and `TestOnlyItsOwnUserChangesAShareOrGetsItsReplies`.

## A user who becomes restricted

**Found by** a tester of this fix (a model). A Go client sent matches while its user was made unrestricted and restricted again, eight times. Seven got `ErrUnknown` with `IDEXPIRED`, and each had counted once.

A node names no sender for an unrestricted user, so its share belongs to anybody. Its Finish then carries its name, and passes for a stranger's. Naming every sender would cure that, at the cost of rewriting each step of every match. This is open: `TestOpenBugUserWhoBecomesRestrictedLosesItsShare`.

## Still open

By reading, a pivot's commit record and a pop's lock have no owner. A user who guesses the name of an attempt that is under way can decide or forget it, or give a pop its verdict. It gets no reply that way.
