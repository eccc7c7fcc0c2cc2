# Everyday commands

Releases 0.3 and 0.4 together lost 45% of pipelined writes at nodes, and a third of reads, and no test noticed.

## Fewer partitions in `tallow dev` and the scripts

A node of a cluster of 200 holds 61 replicas, but `tallow dev`, `compare.sh` and `hugeboard.sh` put 2,500 to 4,096 on each. Each spread write then had a message, an acknowledgement and a log record to itself, all on cold state.
They now give a node about 64. `init` keeps 4,096, since its count is permanent. This makes the measurements like a deployment; it makes no deployment faster.
