# U1: one `string.find` froze every node of its partition

Found by the review of c65b260. A script of under 200 bytes looked for 8 MB in 16 MB, both repeating one record. No partition served, and a restart replayed it.

**Cause.** `strings.Index` compares the whole needle at each period before it falls back to hashing. That ran on the core, could not pause, and was paid for afterwards as if it were linear.

**Fix.** A two-way search (`script/index.go`) for needles over 32 bytes. Its charges are the old ones, so it also frees a node that replays an old entry. Any long piece of a script's work now runs [off the core](../script-meter.md). The case replies in 0.1 s.

**Cost.** A long needle is searched for a byte at a time, without vector instructions.

**Tests.** `TestSearchOfATextThatRepeatsEnds`, `TestPlainSearchFindsWhatIndexDoesInLinearWork`, and `TestLevel4RunsAsReleased` for the charges.
