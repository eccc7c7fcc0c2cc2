// Package adapters has the tests that the adapters for go-redis, ioredis, node-redis and redis-py
// must all pass, on a real cluster. docs/clients.md#adapters says what they promise.
//
// # Connections
//
// In cluster mode the Node and Python adapters open their own connections to the nodes, with the client's options, and leave a
// node that has been silent for 5 s. Without a socket_timeout, the Python adapter also leaves a gateway that is silent for that
// long, even in a handshake. Subscriptions, and commands without keys that are left to the library, keep the client's own
// timeouts.
//
// An adapted client's duplicates, pools and clients of single nodes are adapted too. A node's client sends a command with keys to
// their primary. So does its duplicate, with its own options and connections. In Node, a watch on a node's client also guards the
// cluster's next block at that node. In redis-py, scan and flushall show one node, named "cluster".
//
// An adapter reads the retention and the number of partitions from INFO. Without that it assumes 10 minutes, and through the
// gateway that all keys share one partition.
//
// # Waits
//
// Each round of a blocking pop has a new ID. An XREAD first looks up the ID that each $ stands for, so that a retry skips no
// entry. If that was slow, it also asks what has been added since the call began.
//
// Every 5 s of a wait, the adapter sends PING on another connection. It leaves a server that takes 5 s over that, or whose reply
// is 5 s late. The library's own read timeout does not apply in Go or Python.
//
// # Pipelines and faults
//
//   - Each command of a pipeline keeps the ID under which it was queued.
//   - After a lost connection, the adapter looks up which writes of a pipeline have run. One that was refused, as with OOM, fails
//     if a later one has run, and so do the pushes that still wait behind it. That needs feature level 6, and gateways of 0.5.
//   - A write that a limit stops fails the pushes, scripts and messages behind it, as on a bare connection.
//   - A pipeline that has one error (Exec in go-redis, execute in redis-py, execAsPipeline in node-redis) ends in an UnknownError
//     whenever a fault cuts it short after a write. In its repeat, a read of a rank, score or length just before a write to its
//     slot keeps its reply, and other reads are made afresh.
//   - A command that the library splits by slot also ends in an UnknownError if one part is refused, as with FROZEN, and another
//     has run. A flush in doubt may yet run. In Go, an UnknownError unwraps only to a context's error, and has any other in
//     Cause.
//   - A block that a fault has kept from running leaves its watches to the next one with the same first key, until UNWATCH.
//     redis-py resets the pipeline instead.
//   - A process that was suspended for minutes misdates its next writes. The adapter repeats them with the right date, but one
//     gets IDEXPIRED if a write under the caller's own ID is behind it in its slot.
package adapters
