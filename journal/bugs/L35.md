# L35: a write ran although the pop before it was withdrawn

Found by a tester.

**How it showed.** Clients pipelined `LPOP` and `INCR` to one slot, and both backups paused. Both got `UNKNOWN`. On 16 of 16 connections the `INCR` took effect, and the pop never did.

**Cause.** A [provisional pop](../provisional-pops.md) acts at its verdict, but later writes were logged right behind its entry.

**Fix.** It holds its connection's gate, as a pop with a count always has. Only the same pop from the same key may follow at once, since it makes no difference which of those is withdrawn.

**Cost.** A commit for each such pair, for up to 16 at a time. A pipeline that has been behind for 500 ms goes on with final pops, or it would outlast its client. That rule has no test.
On a very busy machine, 5,000 pairs took 0.97 and 1.95 s, against 0.44 and 0.46 before, and 2.6 and 0.25 on 0.3.0.

**Tests.** `TestNoWriteStartsBehindATakeThatMayBeWithdrawn`, `TestPopsThatAreAlikeStartTogether`.
