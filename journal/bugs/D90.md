# D90: a dead controller beside one with a slow disk slows failovers

**Found by** a tester. One of three controllers died with a node, and another's syncs were slow. The failover took 2 s or less with syncs of 150 ms, 4 to 53 s with 300 ms, and 25 s with 900 ms. Every answer was right.

It came back in a test on a machine at load 400, where three starved controllers went through 35 terms in 100 s.

**Cause.** A follower says nothing while it syncs, and a leader steps down after 500 ms without a majority.

**Rejected.** A longer check. A leader that can send but not hear keeps its followers loyal until it steps down, so that single fault would cost as much more.

**Rejected too.** Raft's asynchronous storage would cure slow disks, and not a want of CPU. Letting each follower decide when its leader has gone deaf would leave a cut-off leader directing for seconds.

**Fix.** Each controller measures its own pauses, and announces twice the longest that has come twice in the last 10 s, up to 5 s. For that long its silence counts as an answer in the leader's check, and a candidate waits for its vote.
It also waits that much longer before it campaigns itself. A deaf leader with healthy followers steps down as soon as before.

Excusing followers alone was not enough. After the first step-down, a vote that took two slow syncs outlasted the longest election timeout, and no leader was ever elected.

The first version counted a single pause. A tester froze all controllers for 2.5 s, and then their leader: a failover took 5.4 s, against 0.3 to 0.6 s before.

**What remains.** The first two slow syncs come without warning, and may cost an election. While controllers keep pausing, a deaf or silent leader is replaced up to 10 s later. Pauses of over 5 s still unseat a leader.

**Test.** `TestSlowDisksDoNotKeepUnseatingTheLeader`.
