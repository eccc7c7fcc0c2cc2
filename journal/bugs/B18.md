# B18: slow links set the cluster's time back

Found by a tester. With every clock right and links that took 5 s, a 30 s lock went to a second client after 25 s.

**Cause.** A clock was read from a message as if that had taken no time. Release 0.1 read them from peers. Moving the vote to the controllers' leader
(clocks.md) made the tester's script pass, since it slows only the links between nodes, but kept the fault: reports that stayed late for
`--id-retention` were followed as a step back, and a node that started behind a slow link took a late time and later jumped forward.

**Fix.** Each side echoes the other's monotonic clock, so both know how long a message took, there and back. One that took over the tolerance has no say.
The leader therefore tells the time only in answer to a report, and no longer in notices that many nodes share.

Correcting for the delay was the other option. It needs the fastest past message as a baseline, which a new leader lacks and a suspension spoils.

**Cost.** One more round trip before a new leader has votes, and one notice encoded for each node in place of a shared sign of life. A node whose link to the
controllers always takes over a second never learns the time, and serves only what needs none.

**Tests.** `TestSlowLinksAreNoStep`, `TestLateWordIsNotTakenForTheTime`.
