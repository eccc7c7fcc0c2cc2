# One caller's traffic on a shared connection

**The problem.** With no fault, pops through the gateway lost their jobs while other clients stored values of 17 MiB in another partition.
The large writes filled the 16 MiB that a node takes on one connection, so it paused that. The pops lay unread, and so did the `PING` and `TALLOW CANCEL` behind them.
The gateway took the node for silent and said `UNKNOWN`. The node then ran each pop before it came to the cancellation.

Reading the code gave four ways in which one caller could stop the rest, and all four showed on real processes:
bytes queued on the wire, the pause for a full pipeline, the pause for a strained budget, and the room for replies, which the whole connection shared.

## Options

| option | verdict |
| --- | --- |
| Wait longer for a silent node | Release 0.1 did, and lost nothing here. But stock clients resend by then, and the pops still wait |
| A connection for each client or partition | No sharing, so no batches, and thousands of sockets for each node. Not built |
| Cut large requests into frames | True multiplexing, but a new protocol, with a fallback for rolling upgrades. A second TCP connection does the same. Not built |
| The node refuses whenever it would pause | Every retry would upload its megabytes again. Not built |
| A second connection for requests of 64 KiB, and a window in the client | Built first. It cured the lost pops, but not the last three rows below |

## What was built

- **Bulk has a second connection** (`driver/bulk.go`). While the main one hears the node, that counts as alive for both.
- **A window keeps the excess in the client** (`driver/window.go`), where it is not in doubt. Nobody may hold more than is left free, so held partitions always leave room.
- **A node exempts stuck calls from a pause** after 200 ms, and refuses further ones to their partition (`conn/link.go`). The client can't foresee the node's budget, so the node has to enforce this.
- **Stuck replies don't count against other partitions** (`call/shared.go`).
- **A partition holds no more of the log's tail than is left free** (`replica/pace.go`). This came last, once plain writes had only 1.5 s and some pops were refused. Large entries had filled the tail, and every other partition then committed one write at a time.
  Two runs with it had no refusal, but neither had one without it, at a load of over 300. So the evidence is its test, which counts entries.

## Numbers

Twelve clients pop and sixteen make the other traffic, for 8 s, in two partitions with one primary. "Held" means that both backups of the other partition are stopped.
The data was on tmpfs, and the 32 cores were shared, at a load of 35 to 56. Each figure is one run's longest pop, so only large differences mean anything.

| other traffic | 0.2.0 | first three parts | and stuck replies | and bulk by stream |
| --- | --- | --- | --- | --- |
| `SET` of 17 MiB | 3.1 s | 0.8 s | | |
| The same, held | 4.0 s, 8 refused | 0.5 s | | |
| The same, over all partitions | 2.5 s | 2.4 s | | |
| `GET` of 17 MiB, in two runs side by side | 0.7 s | | 0.4 s | |
| Pipelines of 50 KB values, held, `--memory 256MiB` | 4.3 s, 1 `UNKNOWN` | | 0.4 s | |
| `GET` of 17 MiB, held | 4.0 s, 6 refused | 4.0 s, 10 refused | 0.25 s | |
| A long `LRANGE`, held | 4.0 s | 4.0 s, 12 refused | 0.23 s | |
| Pipelines of 50 KB values, `--memory 256MiB` | 3.5 to 4.2 s | | 4.9 s | 0.4 s |

**Wrong guesses.** The room for replies seemed too rarely short to matter, but two unconfirmed long reads were enough to stop a connection.
And bulk was first judged by each request's size alone. A deep pipeline of middling values is never stuck, so the node saw nothing to exempt, and a pop still lay behind megabytes that moved slowly. Hence a stream's unfinished requests count together.

**What remains.** Large writes share the node's log and its links to the backups with all others, and a pop in their own partition waits behind them there. That is the third row.
At a load of 190 that row's longest pop took 5 s, and 12 of 191 were refused. Holding large writes back while the log has much to sync might help, and has not been tried.
A long reply that is built at once, as for `HMGET`, takes the main connection while it crosses the wire: 0.6 s at most beside replies of 34 MiB, as before.

**Tests.** `TestLargeWritesLeaveOtherPartitionsRoomInTheLog`, `window_test.go` in `client/driver`, `TestHeldPartitionDoesNotPauseALink` and `TestRepliesStuckInOnePartitionTakeNoRoomFromAnother`.
