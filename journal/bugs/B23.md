# The gateway resent an oversized block until its timeout

Found by a tester.

**How it showed.** A block of 30 MiB for nodes with 256 MiB got `UNKNOWN`, after breaking the link that the gateway's clients share 27 times.

**Cause.** A node closed a tagged connection after a request that it had no room for, so that later ones could not pass it. The block's `EXEC` was never answered, which the client took for a lost reply.

**Fix.** The connection stays open. The node refuses what was declared to follow the dropped request or the aborted `EXEC`, in any partition, since it does not know theirs.

**Cost.** Other runs under way on that connection get `TRYAGAIN`, and are sent again.

**Tests.** `TestOversizedBlockIsRefusedAtOnce`, `TestOversizedRequestLeavesATaggedConnectionOpenAndInOrder`.
