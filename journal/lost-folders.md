# Lost, old and swapped folders

## The problem

The first release bore a minority of bad controller folders, and one bad folder in each partition. Ordinary mistakes went past that, and each of these was reproduced on real processes:

| mistake | what it cost |
| --- | --- |
| The controllers' disks are not mounted after a power cut. | They found a new cluster, and overwrite each good folder as it returns. No node can ever rejoin. |
| All controllers start from last night's copies, and one is then given its good folder, as the docs said. | The old ones have founded a group by then, so their term is higher. The good folder is overwritten. |
| One controller lists only itself. | It founds a group under the same cluster ID, and nodes obey both leaders. |
| Two nodes start once on empty folders. | Their own folders count as empty when they return. |
| A node's folder is swapped for a copy, and back. | It has the same ID and a higher mark, so it passes for intact, and an old value is served. |

The root is the same: a number (term, version, mark) was taken to name one history, and a folder that comes back starts a second history with the same numbers.
The options below were reasoned, not built, except where a seed is mentioned.

## Naming a map

| option | verdict |
| --- | --- |
| Compare versions, as before | Old controllers that admit a few nodes pass the true version, and then accept everyone. With eras taken out, the scenario `old_controllers_pass_the_version_that_the_nodes_have` loses a write. |
| Jump the version by a random amount at each founding | Needs no new field, but every operator would see 13-digit versions. |
| A random era for each founding, kept in the map | Chosen. Forks begin only at a founding, so (era, version) names a map. |

## Ranking controllers' folders

The highest (term, index) is right while most folders are intact, and must stay the rule then. The highest map version is not a substitute: a deposed leader's uncommitted entry would beat committed ones.
But a leader has one command in flight, so the map before a folder's last command is certainly committed. Each folder names that map, and the folder whose history passes through the most of those wins.
In normal life the highest log passes through all of them, so nothing changes. Marking nodes down doesn't count, or a group that idles on old folders would earn a history of its own.
Where two histories have really parted, one must lose, and its file is copied aside first.

For wrong lists, binding a folder to its list for good would have ended the documented freedom to move or add controllers. Asking for a majority of the old list's folders keeps that, and two such majorities can't both exist.

## The way back from the nodes

| option | verdict |
| --- | --- |
| Back up the running nodes, and restore into a new cluster | Fails once a node has restarted, and copies 2 TB to mend 200 KB. |
| Save each map before acting on it | Exact, but puts a file's sync into each of a failover's three steps, and a hung disk would keep a primary from learning that it is deposed. |
| Save the map lazily, and trust it | A move in the last two seconds loses writes. The scenario `map_is_rebuilt_from_copies_that_predate_a_move` shows it. |
| Save it lazily, and ask every node what it holds | Chosen. The map gives only the names and settings. Which log goes on is decided from the logs, by the failover rules as they are. |

It needs no operator when every node is there and the addresses are the same, since no other group can then be leading anyone. That also makes mistakes undo themselves: when the disks are mounted at last,
their folders are merely old, and the map is rebuilt once more.

With 4 nodes and 4,096 partitions on one busy machine (load average 81 on 32 cores), a node's copy of the map took 201 KB. From the start of three empty controllers until `status` exited 0 took 2.5 to 2.8 s under running nodes,
of which 2 s is a node's wait for its old leader, and 0.9 s when the nodes started too. Each is three runs.

## Knowing a node's folder

The first plan wrote each incarnation into `node.json`. That costs a sync at each start, leaves a window between the grant and the write, and misses a swap of `log/` alone.
The log already notes the map's version, and only one process of a node is current in any version. So the last note says which process last wrote to that very log, and the node needed no new record.
The controllers keep a small tree of runs, and a folder vouches for the runs on its own branch.

That left two backups that are refilled on empty folders and then get their own back, beside a primary that restarts. They do lack writes, but the primary has them all, so its intact folder now suffices once all have answered.
To lose a write that way takes three bad disks, where two could already do it.

## What the simulator found

| wrong guess | found by |
| --- | --- |
| A process that a set names has noted a map. A restarted backup could be recorded on the strength of old entries, crash before its first sync, and count as empty. It now waits for that sync. | 2 seeds of 15,000 |
| After a rebuild a running node need vouch only for the made-up incarnation. The next set names its real one. | 2 seeds of the first 5,000 |
| The leader's check of a report is enough. A node repeats its last report to a new leader, and may have taken another era's map since. The node now checks each change itself. | 1 seed of 60,000 |
| Old controllers do no harm before they meet a witness. In one seed they finished a failover with nodes that had seen nothing newer, and an epoch got two leaders. | 1 seed of 60,000 |

The last was not mended until [L6](bugs/L6.md). Nobody present knows better, and the only cure is to have every founding wait for every node, which would stop failovers after an ordinary restart of the controllers.
`docs/guarantees.md` states the limit, and the simulator rolls all controllers back only when every node has the latest map. It empties them at any time.

One more seed showed that an era and a version can name two maps after all. A controller's folder was copied while it held an entry that the next leader then replaced. Any later version gives that away,
so it matters only if every controller is rolled back, to such a copy, and the map never changed again. An era for each leader would close it, at the price of a sync on every node in each change of leader. We left it.

A copy of a node's folder whose `log/` is newer than its `map`, with a founding between the two, looks like a fork and sets off a rebuild. That is safe, and ignoring the log's note would have hidden real forks, so it stays.
