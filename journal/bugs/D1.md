# D1: repair stops for good

**Found by** earlier checks: `repair_stops_after_second_death`, `remove_of_unreachable_node_hangs` and `repair_goes_to_unreachable_node`.
Moves that waited for a dead node used up the room for moves, and only silence towards the controllers counted against a node.

**Fix,** in 1f9671a: only moves that are getting on take room, and one end of a link that stays broken is treated as lost. [repair.md](../repair.md) has the options. [D20](D20.md) and [D27](D27.md) were further ways to stop.

**Tests:** `failover/repair_test.go`, and the simulator's aging. The three cases pass.
