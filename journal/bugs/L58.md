# L58: a popping script replied with one version, and ran with another

Found by a tester of [M24](M24.md). No release had it.

**How it showed.** Twelve clients ran a script that pops, reads `VERSION`, and logs what it returns. Of 1,217 replies, 1,059 differed from the log. A script that pops only at some version could thus be acknowledged and not pop.

**Cause.** A [stack](../released-replies.md) is rehearsed in one `Tx`, in which a key keeps the version that its first change gave it. At the verdicts each take gives its own.

**Fix.** A take that reads a version waits until none is under it.

**Cost.** Such takes pass one in each commit.

**Tests.** `TestTakeThatReadsAVersionIsNotStacked`.
