# D24: a zone lost in mid-move

**Found by** a tester (`zone_dies_during_growth`). A move keeps a partition's zones, so it goes from one machine of a zone to another, and both copies were in the in-sync set for a while.
If one was the primary, a failover needed the word of the other. Worse, the two could acknowledge a write that no other zone had.

**Fix.** Rule R14: the leader leaves a follower of its own zone out of the set while one of the two is leaving, provided that followers in two other zones work.
A leaving primary hands over to such a follower as it does to one on its own machine. Two backups in one zone are safe, as two on one machine are.

**Why not always.** A partition that has only two zones, or whose other zones have failed, needs that follower to commit at all. The proviso looks at the followers that are heard and level, not at those that count:
a new candidate counts nobody yet, and would otherwise activate with the first to answer, which is the one next door.

**Cost:** if another zone's backup fails in mid-move, the newcomer must first be recorded before it counts.

**Tests:** the `zone_` scenarios of the simulator, which fail without the rule. The case depends on timing, and had passed once without it.
