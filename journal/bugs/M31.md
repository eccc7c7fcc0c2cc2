# M31: a client on TLS that had left took a later job

**Found by** a tester. redis-py's asyncio client cancelled `BLPOP` with a command behind it, and a job that came 3 s later was lost.

**Cause.** It sends the farewell of TLS, and hangs up only once that is answered. A connection with a command held back read nothing.

**Fix.** Under TLS such a connection reads on while it holds under 64 KiB (`wantsInput`), at the cost of that memory.

**What remains.** A farewell behind more input than that is found only in its turn.

**Test.** `TestPausedConnectionNoticesAFarewellOfTLS`.
