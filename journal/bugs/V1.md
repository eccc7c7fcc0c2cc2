# V1: tests were given timeouts that users don't have

**The mechanism is gone.** Every pipeline with a plain write has the 1.5 s again, and no request is tried for 30 s. See [the contract](../contract.md).

**Found by** the review of c65b260.

**How it showed.** Once a plain write had only 1.5 s, tests of failovers, moves, libraries and operators' commands failed on busy machines. They got `--request-timeout` of 4 to 60 s, and the example game a `Patient` client.
The test of the default passed if one reply of eight was on time. A plain `SET` of 32 MiB got `UNKNOWN` from a healthy partition.

**Cause.** The deadline guessed at the client's timer, and so held for clients that would have waited, and for partitions that were only slow.

**Fix.** [Resends are recognised](../resends.md), so a plain write has the 4 s of any other. Those tests run on default settings again.
A stopping node also gave the controllers only 1.5 s to take note, and then left with its primaries. While it is connected to one, it now waits for all of its 8 s.

**Cost.** See that page. A node whose controllers are paused, or lack a majority, takes 8 s to stop.

**Tests.** `TestPlainWritesOutwaitASlowFailover` forces a failover of several seconds under the default deadline. It confirms the notices itself, so that none races a starved hub, and checks that the hubs take them too. `TestPlainWriteIsRefusedInTimeDuringALongFailover` now wants every reply on time, by a clock that stops while the machine does not run the test.
