# D4: no failover while the controllers' leader is cut from a backup

**Found by** an earlier check (`leader_cut_from_nodes`). A failover needs the word of both backups, and the leader kept its place without hearing one. A node also knew only the controllers in its own `--controllers`.

**Fix,** in 1f9671a: a node that is out of touch sends to every controller, which passes its messages on, and it learns the controllers from the map. [cut-links.md](../cut-links.md) has the options.

**Tests:** `TestFailoverWhileTheControllersLeaderIsCutFromABackup`, and the simulator's failovers across a cut, in either direction. The case passes.
