# D29: a dead node's last report stops repair onto its machine

**Found by** a tester, in the fix for [D18](D18.md). A disk's room was the least that any of its nodes had reported, dead ones too. If it was full when one died, it stayed so for the planner, and `tallow remove` never ended.

**Fix.** Nodes that are down or removed are left out of their machine's disk.

**Test:** `TestANodeThatIsGoneHasNoSayOnItsMachinesDisk`.
