# N14: Node withholds a popped job

**Found by** the review of c65b260. Of two `BLPOP`s on one client, the first did not return until the second did.

**Cause.** They shared a round, which is judged when all its replies have come.

**Fix.** A wait has a round to itself.

**Cost.** In Go and Python, the waits of one pipeline run one after another even at different nodes.

**Test.** `TestRules`: "a pop before another that waits".
