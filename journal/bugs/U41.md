# U41: a refusal became `UNKNOWN` although no write had run

**Found by** `TestPopIsRefusedWithTheRangeThatItWaitedFor`, on a crowded machine. Several copies on one core failed 26 times in 40 s.

**Cause.** A pipeline's first refusal is renamed if a write behind it may have run, and every unanswered write counted as one. A write that is refused at its gate gets its answer through the worker's mailbox, which could be just after the first reply had left.

**Fix** (`conn/gate.go`). The call notes that it was turned away. There is no cost.

**Test.** The same one, unchanged. It then passed 2,370 times of 2,370, four copies to a core.
