# A test of features where they meet

**Problem.** CI passed with [L1](bugs/L1.md), [L2](bugs/L2.md) and [U2](bugs/U2.md) in place. Each needs two or three features at once, and each feature's tests left out the others: the simulator of blocks had only small values, and the engine's random tests had one slot.

**Chosen** (`exec/engine/mixed_test.go`). The shipped coordinator runs random blocks and scripts on a primary and a backup. Their collections change encoding, and are copied by jobs, at a few elements. Files are slow to create, so jobs overtake each other, and a fifth of the blocks meet tight limits.
The backup applies its log in bursts, without waiting for jobs. Now and then the two must have equal digests, and change roles.

The model is an engine with every key in one slot and one record. The clock moves once during each block, so there are two models: one runs it before that and one after. The cluster's reply and keys must be those of either, and the other model is then replaced by that one.

| option | why not |
| --- | --- |
| Valkey as the model | Its clock can't be set, so no expiry can be placed inside a block. Other tests compare the engine with it |
| Larger values in the simulator of blocks | It relies on each call ending within its event, and L1 needs one that doesn't |

**What it catches.** `TestMixedFeaturesCatchBrokenRules` takes each fix out. U2 showed within the first four seeds, L1 at seed 5, and L2 at seed 19. CI runs 24. A seed fixes the commands, but not the jobs' timing. With the fixes in, seeds 100 to 199 found nothing.

**Wrong guess.** L1 did not show in 100 seeds, which we put down to its race, and so we added long names and commands that follow a copy. In fact only one of its two fixes had been taken out.

**What it leaves out.** Blocks run one at a time, so no lock is contended. Random picks, versions, `SORT` and a stream's times of delivery depend on the slot, and are not compared. A fault that all encodings share passes, since the model has it too.
