# E1: two replicas stay in one zone for good

**Found by** an earlier check (`zones_stay_narrow_after_repair`, `zones_named_later`). Zones were only a preference of moves that happened anyway.

**Fix,** in 1f9671a: spreading over zones is a step of every plan, which a paused balancer does not stop, and status exits 1 until it is done. [repair.md](../repair.md#zones) has the bound for small zones.

**Tests:** `TestZonesThatAreNamedLaterOrReturnAreUsed`, `placement/zones_test.go`, and the simulator's aging, which loses and renames zones. Both cases pass.
