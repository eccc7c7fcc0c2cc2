# U28: a long-dead node made one new fault count as two

**Found by** the test of the [census](../census.md), which caused it. One of ten nodes had died, its replicas had been rebuilt, and status said `HEALTHY`. The controllers then restarted as one machine died, and 14 of 60 keys were refused.
After a power cut that cost one machine's disks, 37 were. Release 0.3 served all within 3 s. To remove the dead node by then did not help.

**Cause.** The node might have returned in a history that the controllers had forgotten, so it counted as a second missing machine.

**Fix.** The map marks a node as dormant once it has been down for `--repair-after` and has no replica. It returns as a newcomer ([L8](L8.md)), and other nodes save that before they act on it. With one other machine missing, a node that is heard would therefore know.
No node falls dormant during a census, whose map may be older than that node's last replica.

**Cost.** Each node syncs its map once when a dormant one returns. With one machine left, such a node revives no partition until a second is back, or `tallow recover`.
If that recovery is forgotten, it is like one onto a new node: see what remains of the census.

**Tests.** The four scenarios with `long_dead_node` in their names, and a breakage for each part of the rule.
