# L69: a client that had given up looked like one that never waited

**Found by** CI at a load of 300 to 400. `TestResendOfWithdrawnWritesRuns` saw a held write stay after its client had waited 300 ms and hung up.

**Cause.** The kernel gives the age of a hang-up as of now, and that was taken from the time at which the worker's turn began. A worker that was kept from running in between dated the hang-up too early.
The failed run recorded no times. A build that sleeps 300 ms at that point fails in the same way, and passes with the fix.

**Fix** (`hungUpAt`). The clock is read just before the kernel is asked.

**Cost.** One reading of the clock for each hang-up.

**What its tester saw.** With the same pauses of 110 to 310 ms, clients that sent and hung up at once lost writes in 811 of 7,856 trials, against 816 of 8,152 before. That is [N42](N42.md). With no pause or starvation none did.
On new connections, which N42 was thought to spare, it was 56 of 11,832 against 44 of 11,552. The inferred cause is the other end of the same subtraction: `headSince` is still the start of a turn. That form has no test.
Under pauses, ioredis 6.2 had no double count in either build. ioredis 5.11 had 51 in 7 reconnections, against 18 in 5. They were not traced.

**Test.** `TestHangUpHasItsTimeHoweverLongTheTurnHasLasted`.
