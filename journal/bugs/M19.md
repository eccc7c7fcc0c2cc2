# M19: many deep pipelines of pops timed out

**The mechanism is gone.** No pop becomes final in a long line. The line [moves faster, and counts as progress](../pops-released-together.md): `TestDeepPipelinesOfPopsTakeTurnsAndKeepTheStackFull`, `TestExpiredPopStaysInALineThatMoves`.

Found by a tester.

**How it showed.** `valkey-benchmark -t lpop -c 200 -P 100` at the gateway ended in `CLUSTERDOWN` in 2 of 7 runs on a busy machine. On release 0.3.0 its slowest pop took 0.28 s.

**Cause.** Nearly all of these pops become final, but each first stood still for 500 of its 1,500 ms.

**Fix.** In a line of over 2,048 they become final at once. In alternating runs the mean wait was 320, 353, 182 and 199 ms, against 805, 604, 570 and 560. The slowest pop still takes 0.6 to 0.8 s, so this leaves more room, and does not rule a timeout out.

**Cost.** The pops of such a line that would have had their turn within 500 ms can no longer be withdrawn.

**Tests.** `TestFloodOfTakesIsShortenedAtOnce`.
