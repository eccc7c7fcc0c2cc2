# D27: the planner loops for ever on machines of 3, 6, 12 or 24 cores

**Found by** a tester, in 1f9671a: a drain never ended, and no repair began, under HEALTHY.

**Cause.** Passing a primary from a node with n+1 to one with n only swaps their loads. `easedBy` compared the two sides as floats, and with a number of cores that is no power of two, rounding could make that a gain. So the primary went back and forth.

**Fix.** A step must gain more than rounding could. That also covers `moveBorders`, which rests on the same test. The search for bytes already had a least gain.

**Test:** `TestEveryPlanEnds` plans for 1,000 random small clusters, and hangs without the fix. 20,000 of them end.
