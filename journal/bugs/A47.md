# A47: a long pop hung when its node fell silent

**Found by** a tester. Through the gateway, `LPOP` stopped at 52 of 600 elements for as long as its primary was frozen, though the partition had failed over. Past the retention of request IDs the rest was lost.

**Cause.** A reply that has been handed to its caller is in no lane, and only lanes were checked for silence.

**Fix.** While a piece is awaited the client pings the node, and ends a connection that stays silent. A write's reply then goes on at the next primary: all 600 came 3.3 s after the fault.
A read can't go on elsewhere, so it gets 30 s, and then fails with the writes that wait behind it.

**Test.** `TestLongReplyOfAWriteLeavesASilentConnection`.
