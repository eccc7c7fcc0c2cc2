# Q3: an adapter's blocking pop ends in doubt though it has taken nothing

**Found by** reading, before release 0.3. A pop lost its connection, waited for longer than `--id-retention`, and got `IDEXPIRED`.

**Cause.** It kept one ID for the whole wait, since the first attempt might have taken an element.

**Fix.** A fence ends the doubt at once, and a wait [goes in rounds](../adapter-calls.md) of a quarter of the retention. A gateway of 0.3 does not tell the retention, so behind one the adapters assume the default.

**Cost.** A waiter loses its place in line every 150 s by default, and each round stores a null.

**Test.** `TestAWaitOutlastsRequestIDsAndFaults`.
