# A fenced source passed for a primary

**Found by** a tester of the standby's fixes (a model), on real processes.

**How it showed.** A source had lost its controllers, and its promoted standby had [fenced its nodes](old-source-serves-without-controllers.md). They served nothing, but they and their gateway said `master` to `ROLE`, and `cluster_state:ok`. So a balancer that goes by those saw two primaries.
Requests were told that their partition had no working primary, which gateways and the Go client try to wait out. Subscribers were left waiting.

**Cause.** The fence closed the replicas. All that faces clients went by the map's role, which only the controllers can change.

**Fix.** While a fence stands, the server, the hub and the library of scripts are shown the map with the role of a replaced cluster. So whatever such a cluster tells its clients, a fenced node does too.

**Cost.** One atomic load where the server takes the map. It was not measured.

**Test.** `TestAPromotionWhileTheSourcesControllersAreDown`.
