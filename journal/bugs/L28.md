# L28: a block that was resent after 16 other refusals ran unguarded

**Found by** reading the fix of [L22](L22.md), and shown by a tester. One connection had 17 different watched blocks refused, and then resent the first without its `WATCH`.

**Cause.** A connection keeps the guards of 16 blocks, since a client that starts afresh never claims them. It forgot the others.

**Fix.** The wording of a dropped guard goes into a Bloom filter of 8 KiB. A block without watches that matches it gets `EXECABORT`, until `UNWATCH` (`session/guards.go`). A full filter refuses more, never less.

**Cost.** With 1,000 dropped guards, about one unrelated block in 80,000 is refused.

**Test.** `TestBlockResentAfterManyOtherRefusalsDoesNotRunUnguarded`.
