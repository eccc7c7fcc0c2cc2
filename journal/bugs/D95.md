# D95: a deposed primary served stale reads after the controllers' folders were rolled back

**Found by** simulator seeds 500262 and 633637, and since shown on real processes. It is inside the fault model: the controllers knew that their folders were old, and no node had lost a disk.

**Cause.** An echo named its sender's map by version alone (R4). Controllers on old folders use versions a second time, in a new era. R15 holds the partitions, but other changes still raise the version.
A primary that missed its own deposal took those maps. Once their version reached the one that its former backup named, `noteEcho` counted the echo. No write committed, since the backups refused the old epoch.

**Fix.** An echo carries the era, and counts only if the primary's history has that very map. A map from before the oldest era that the primary remembers does not count, so a sender whose own history has forgotten its stamp names its newest map instead. A read whose echo doesn't count goes through the log, as before.

The new echo is chosen by the receiver's build, which the map records for each process. Going by the cluster's level was rejected: old folders can lower that, and nodes learn of a rise at different moments.

**Cost.** Up to ten bytes a round.

**What remains.** An echo to or from release 0.3 has no era, so the fault stays possible until a partition's nodes are upgraded.

**Tests.** The simulator's scenarios `echo_from_another_era_confirms_no_read`, and `echo_from_another_era_confirms_no_read_index` for reads at backups. A breakage takes the era out again.
