# U4: a script hid memory from its census

Found by the review of c65b260. A script kept one small closure from each of 250 failed `pcall`s, and took nodes of 256 MiB to 1,970 MiB.

**Cause.** In gopher-lua a closed upvalue still points to its thread's stack. The census counts only what a script can reach. The same mistake was in four more places:

| what stayed in memory | cure |
| --- | --- |
| The stack of any thread that had ended, also without an error | It is cleared |
| Frames that had returned, with their closures | Cleared at each census |
| The arguments of earlier, longer commands | Cleared |
| A block of 32 numbers for each one in use | Blocks of 4 |
| The pivot of a `table.sort` whose order function had dropped it | Counted from level 5. It is needed, so it can't be freed |

**Fix.** `script/release.go`. The library has no call for any of this, so that file sets its private fields by reflection. An upgrade that renames one fails every test. The case peaks at 95 MiB.

**Cost.** More small allocations in arithmetic. Not timed.

**Tests.** `TestNoScriptHidesMemory` and `TestPivotsOfNestedSortsAreCharged`.
