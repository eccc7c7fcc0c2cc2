# A12: one machine passes for three

**Found by** an earlier check (`replicas_on_one_machine`). Nodes that came back with one `--machine`, or with two spellings of it, went on counting as separate copies under HEALTHY.

**Fix,** in 1f9671a: such a node is admitted but kept out of the set (R13), status exits 1, and the planner moves a replica when there is room. Spellings that differ in case are one machine.

**Cost:** a partition whose replicas are all on one machine refuses requests. A machine is still known only by its name, so two different names for one pass for two.

**Tests:** `TestNodesThatComeBackOnOneMachineCountOnceAndAreSpreadAgain`, `TestMachineKeepsTheSpellingOfItsOtherNodes`, and the simulator's restarts on another machine.
