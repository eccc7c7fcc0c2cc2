# Nodes of 20 GB

## The questions

With 20 GB a node and the finale running, how fast are a rebuild, an audit and the return of deleted space? Does a restore's rate grow with the nodes?
One machine has neither the disk for three such nodes, nor a link or disk for each. Three machines answer the first question, and twelve the second.

## Method

This is 0aeefe33, on virtual machines of 4 cores, 3 ms apart, with `--memory 4GiB`. Three held 400,000 players of 50 KB in 64 partitions, or 19.4 to 20.2 GiB each. Each history was written in five pieces, far apart in time. Their disks had room for no more, so `--disk-reserve` was 256 MiB.
A finale of 5 million members ran beside the rebuild and the deletion, at 15,000 operations a second from 300 game servers. Its scores were exact. The hosts withheld up to 0.75 of a core, and every figure is one run.

| job | aim | result |
| --- | --- | --- |
| Rebuilding an emptied node, from cold files | Half of the link's speed, with the p99 at most doubled | 194 s, or 103 MiB/s. A plain download between such machines made about 200. The median second's p99 was 18 to 54 ms, and 21 to 52 before and after |
| Its senders' reads | | 14 requests a MiB |
| Audits, back to back for 45 s from cold files | 5% of a disk of 3,000 operations a second | 8 to 14 requests a MiB. So 30 GB every six hours takes 19 a second, or 0.6% |
| Trimming a third of every history, which took 207 s | The space is back in five minutes | Two nodes were level at 14.4 GiB after 170 s. The most starved had 14.3 after 300 s. A tenth of garbage may stay |

The rebuild ran at 64 MiB/s from each sender, which is the rate that copies start at. It never sped up, and we did not look why.

## A restore

A backup of 3.8 GiB in 256 partitions lay on each machine, and each ran one share beside its node.

| nodes | seconds | most CPU withheld from one machine, of 4 cores |
| --- | --- | --- |
| 3 | 38 | 0.1 |
| 3 | 62 | 1.1 |
| 6 | 41 | 1.3 |
| 9 | 62 | 2.6 |

**So the rate did not grow with the nodes, and 2 TB in 30 minutes is not shown.** The larger clusters had starved machines, and a restore ends with its slowest partitions. [The bytes in flight](shared-backups.md) are also bounded for the whole cluster, and not for each node.
At the best rate here, 34 MiB/s a node, 200 nodes would need 5 minutes if it did grow, and over 5 hours if it did not.
