# L25: a pivot beside a hot board loses a key to its own expiry

**Found by** the tester of the fix for [L2](L2.md), which caused it.

**How it showed.** In a hot board's slot, `PEXPIRE k 1` and `PERSIST k` in one block replied `1, 0`, and the key was gone, 20 times in 20. `SET k 10 PX 2` and `INCR k` left a 1 that never expired. A pause of the pivot would do that to longer lives.

**Cause.** A pivot that can't be locked counts from the votes' time, and may claim that instant if nothing of it can have expired since. That asked only about what it had found, not about expiries that it set, which the store applied at once.

**Fix.** A new expiry that has passed already rules the earlier instant out.

**Cost.** Such a block gets `TRYAGAIN` if the life is shorter than a commit in all eight attempts. See [U20](U20.md).

**Test.** `TestLaggingPivotLosesNothingToAnExpiryThatItSets` in `internal/exec/engine`.
