# S13: a node behind a rejecting firewall counted as stopped

**Found by** reading the fix of [S7](S7.md), and shown by a tester. A node is cut off, and its peer port refuses connections. The cluster's first password gets `OK`, and that node goes on admitting anybody. It serves no data.

**Cause.** A refused connection was taken as proof that the process had ended. A node held a lease only once users had been set, and two hidden nodes could renew each other's.

**Fix.** Every node holds a lease. A node that seems stopped is excused only if all the others have confirmed, and only once its lease and its gateways' must have run out.
That is 4.5 s after it was called down, and after any peer last vouched for another, which each says in its confirmation. A node gives gateways leases only in the first half of its own, or the wait would be 6 s.

A node whose process has left the answering node's own PID namespace is excused in any number, by the proof of [L17](L17.md).
That first took no wait, and a tester showed the gap: a node that was cut off from the controllers gives leases until it dies, so a change got `OK` while a gateway could still admit those it revoked. The end must now have been seen for 3 s, which the first change at each node waits out.

Never excusing a node would have been simpler, but every change would then get an error while one node is stopped.

**Cost.** A change gets `UNCONFIRMED` while two nodes on other machines are stopped, or one below level 5. Just after a node has died, it waits for about 5 s where it took 3.
With no users set, a node that has heard nobody for 3 s now holds the commands of new connections, but for logins, `PING` and `INFO`. With a password it holds all but `PING`. Each read of a client's socket now reads the clock at such a node too, which was not timed.

**What remains.** Where there was no password, a connection that is older than the doubt keeps the commands that need no data. By reasoning, two nodes that are seen to have ended could be started again behind a rejecting firewall.

**Tests.** `TestNodeBehindARejectingFirewallAdmitsNobodyAfterTheFirstPassword`, `TestNodesBehindOneRejectingFirewallAreNamed`, `TestChangeOfUsersOutlastsTheLeasesThatAnEndedNodeGave` and `TestRebuildKeepsTheRevocationsOfBothHistories`, which changes users while two nodes are dead.
