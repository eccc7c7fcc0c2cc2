# One step with a deep vote crashes every replica

**Found by** a tester of access (a model).

**How it showed.** A user who could only read sent a Decide whose ending had a voted reply of pairs, nested 8 million deep. All three replicas overflowed their stacks as they applied it, and again at each start. A stack overflow can't be recovered, so the halt of one partition did not help.

**Cause.** The node's check asked only whether a supplied reply was one value. The script's host converts a reply by recursion.

**The same kind.** A Decide also supplies the reply that its request ID stores, and a retry may fetch that over a link that a gateway shares among clients. By reading, such a reply could have a pair outside a list of pairs, which renders as two values, or put the pivot's reply inside a string, or be `MOVED`. A trial's votes were not checked at all.

**Fix.** `resp.IsSoundValue` is the one test of a supplied reply. It bounds the depth, wants pairs only under their header, and wants each gap between pieces to be an item of its own. A stored reply may not be a redirect or invite a retry, and a trial has no endings. The host applies the same test, so a log that already has such an entry now replays it as a refusal. That changes the outcome of a level-6 entry, but only of one that no coordinator sends.

**Cost.** One more pass over a Decide's replies at the primary. It was not timed.

**Tests.** `TestAStepCarriesOnlyRepliesThatAClientCanRead`, `TestALoggedVoteOfAnyDepthIsRefused` and `TestForgedStepsInAnyOrderStopNoReplica`.
