# A1: two nodes of one machine count as two copies

**Found by** an earlier check, on real processes (`one_machine_acknowledges_alone`, `machine_dies_during_move`). The rules counted nodes, and a move within a machine had both in the in-sync set.

**Fix,** in 1f9671a: no two members of a set share a machine (R13), which both the leader and the controllers enforce. [shared-machines.md](../shared-machines.md) has the options and the cost. [D24](D24.md) is the same mistake for zones.

**Tests:** the simulator requires every commit to be on two machines, and has scenarios for the moves of a primary and of a backup. `movetest/machines_test.go` runs real processes. Both cases pass.
