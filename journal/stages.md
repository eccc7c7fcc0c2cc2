# Where the time goes

While updates waited 4 s at a gateway, `tallow top` showed a p99 of 8 ms and the slow log was empty. And a table of a commit's stages needed a special build, with all processes on one clock.

Now sampled requests carry a trace (`internal/base/stages`). One mechanism gives [the table of stages and the log of slow waits](../docs/operations.md#slow-waits).

| choice | why |
| --- | --- |
| Samples, not a stamp on every request | Stamps would add two cache lines to every request. A request that is not sampled costs a few comparisons. Neither cost was timed |
| One in N at random, with a weight | One request at a time, or one each millisecond, would see too few in a stall and only the first of each burst. N follows the rate, so a quiet server traces everything |
| Groups by total time | The percentiles of each stage don't add up. A group keeps its stages' sums, so the slowest 1% has its own table |
| One clock | The primary charges the disk, the first backup and the commit in turn, so each shows only what it added |

The price is that a busy server can miss a lone slow request, and that the wait in the kernel shows only while many sockets are ready. A client's latency less the total is that wait and the network.
A backup reports no stages of its own: `tallow_log_sync_seconds` has its disk.
