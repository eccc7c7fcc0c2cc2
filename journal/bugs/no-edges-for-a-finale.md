# The controllers added no edge for a finale on 200 nodes

**How it showed.** The board's machine carried 82,000 packets a second of about 100,000, [for three minutes](../where-time-goes.md), and got no edge. It was never released.

**Cause.** There were two, and either was enough.

- A node qualified only with three times the memory that a replica of the board needs, or about 15 GB for 40 million members. A copy needs 4, and an edge without one still takes packets.
- The slot needed 10,000 exchanges a second. The finale's updates come ten to a packet, and in clumps, so it has 9,400.

**Fix.** Memory is only a preference, as is a machine with packets to spare. The slot needs 4,000 exchanges, which is a fifth of what a small machine is comfortable with.
Seven nodes behind a virtual cable, with other traffic on it, then had three edges open within 10 s of the finale's start.

**Test.** `TestAFinaleThatFillsItsMachinesNetworkGetsEdgesWherePacketsAreSpare`.
