# Users, and credentials that change under load

There was one password, and it allowed `FLUSHALL`. Changing it meant restarting every node, and stopped writes for 14 s (issue 45).
Only one design of each part was built. The others below were rejected by reasoning, not by measurement.

## Where users live

| option | verdict |
| --- | --- |
| A file at each process, as in Valkey Cluster | The operator keeps hundreds of copies level, and a failover exposes the one that was missed |
| A partition's state, like loaded scripts | A node could admit nobody until that partition serves, and a missed announcement would leave a deleted user alive. A missed script only costs a look-up |
| **The controllers' map** | A node has it before it serves, a missed update is sent again, and every node saves a copy from which lost controllers are rebuilt |

The controllers keep opaque bytes and compare and swap them. The node parses the rules, so that the controllers' log does not depend on the command table.
The price is that a change needs the controllers, and rewrites all users: 19 ms for the first and 40 to 70 ms on average while adding a thousand, on a very busy machine.
Backups carry no users, so no hash lies in a bucket, and a restore revives no login.

A gateway has no cluster secret, and shares its connections to nodes among its clients. A connection for each user would multiply sockets and shrink batches.
So it checks its clients itself, and polls the nodes for the users. Its next question is its acknowledgement, which lets `ACL SETUSER` wait for gateways too.
If it may not read the users, it gets only its own. Keeping the last copy would have let `ACL SETUSER default -@admin` freeze every later revocation.

## What `OK` means

In 0.3 it meant "saved, and a second has passed" ([S7](bugs/S7.md)). It now means that no process accepts what the change forbids.

| option | verdict |
| --- | --- |
| Every process holds a lease from the controllers | Logins and commands would stop with the controllers, which are on no data path |
| A node holds a lease from most nodes | A dead machine would cost only a wait. But a minority whose partitions still have their quorums would stop serving, and the leases of nodes and gateways would add up |
| Nodes remember silent gateways, and the reply names them | A gateway whose connections were reset, or whose nodes all restarted, is on no list |
| **Each node confirms or is named, and gateways hold leases from nodes** | A gateway that reaches no node has no data to serve anyway. A dead machine makes every change `UNCONFIRMED` until its nodes are removed |

A gateway follows every node. With one, each pause of that node would have used up the lease before the gateway had found another.
The lease is checked between reading a command and judging it, since after a pause a timer races the event loops. That is one atomic load for each read of a socket, and one reading of the clock where there is a lease.
A session's end does not end its lease, and a node that starts waits out the leases of its last process.

The change travels in the announcement as well as in the map, so that it reaches a node that hears only its peers. Such a node also asks three peers twice a second. One node whose port is closed is waited out by its lease ([S13](bugs/S13.md)).

**Wrong guesses.** A refused `EXEC` first got `EXECABORT`, which a client that is retrying a doubtful block takes as final. It gets `CLUSTERDOWN`.
A gateway that has yet to read the users admits its own password, so that clients can connect. That login would have outlived a revocation of the password, so it is checked again against the first table.

**What remains.**

- A change that its client gives up may be delayed on its way. No server can tell that from a new change ([S14](bugs/S14.md)).
- Below level 5, users have no origins, and a change that alters nothing fences nothing.

## The default user

Storing `TALLOW_PASSWORD`'s hash at the first `ACL SETUSER default` would pin it unasked, and on a cluster without a password it would pin `nopass`, which a later variable could not close.
So a stored `nopass` means "the process's password, if any", and stays until a rule changes the set of passwords.

## Scripts

Every replica runs a script, so the permissions travel in its entry. A packed script had an empty field for them. It was the wrong place: only nodes pack, a gateway
sends text or a digest, a step of a block carries text, and the cache compares packed bytes. They now follow `numkeys`, which survives each of those forms, and the field is gone.
Each hop adds its client's, and all must allow a command. They hold opcodes, not categories, and are no part of a request's identity, so a retry after a change finds its reply.

## Mistakes that tests found

- Permissions were first appended. A client could send a length that swallowed them as a channel pattern of its own forged, all-allowing set. They now go first.
- `OK` came before any node had saved the map. Killing everything and wiping the controllers lost the user in 1 run of 20. It now waits for the saves, and 120 runs passed.
- The digest by which controllers bar a node with another password is keyed by the cluster secret. In a rolling upgrade with a new secret listed first, 0.2's controllers called the cluster unhealthy.
  Nodes report their digest under each secret that they have gained, which only new controllers read. So the manual says to finish an upgrade first.

## Against Valkey 9.1

Categories and key access follow from flags, with lists for what Valkey decides by command (`@fast` has no rule). Tests compare every command's categories, its needs under 16 pairs of
patterns, and 1,500 random `ACL SETUSER`s with their `LIST`, `GETUSER` and `DRYRUN`.

The first server's tests of Valkey's `acl.tcl` and `acl-v2.tcl` were run through a gateway, with errors of `CONFIG SET` ignored, before streams existed: 94 passed and 24 failed.
The failures need commands, settings or statistics that Tallow lacks (`db=`, `MEMORY`, `BITFIELD` and the like, and `SORT BY` across slots), see the gateway's own user,
expect other words in two errors, or expect two entries of `ACL LOG` elsewhere or otherwise. The other tests of those files need an ACL file.

## Cost

A user who may do anything pays one atomic load and a comparison for each command: 0.06% of the samples in `BenchmarkNetwork`, which has the network layer alone.
Five alternating runs of it on quiet cores took 1.75 to 1.88 µs of CPU a request before (median 1.85), and 1.72 to 1.95 after (1.80).
A restricted user's check of `ZINCRBY` against two patterns takes 100 ns.

## Rotation

Rolling restarts with two valid secrets would do, but each reloads a large board, and a gateway's restart drops its clients. So credentials come from files that are polled.
SIGHUP was rejected since Kubernetes sends none. A change is taken once it has been seen twice, and only if it passes the checks of a start.
A caller tries its second secret when the first is refused, so the handshake is unchanged and a change takes two steps, not three.
A link ends when its secret or its peer's authority is dropped. Each looks at a random time, every 1 to 3 s: closing them all at once would look like a network failure.
