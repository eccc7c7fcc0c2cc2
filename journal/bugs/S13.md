# S13: a node behind a rejecting firewall counts as stopped (open)

**Found by** reading the fix of [S7](S7.md), and shown by a tester. A node is cut off, and its peer port refuses connections. The cluster's first password gets `OK`, and that node goes on admitting anybody. It serves no data.

**Cause.** A refused connection is taken as proof that the process has ended, and a node holds a lease only once users have been set.

**Why it is open.** Without that proof, every change would be `UNCONFIRMED` while a node is stopped. A lease at every node would mend this case, but not that of two nodes that are cut off together.

**Test.** `TestOpenBugNodeBehindARejectingFirewallCountsAsStopped`.
