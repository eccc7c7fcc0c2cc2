// Package driver is what the Go client and the gateway have in common: connections to nodes,
// routes, and the queues that keep order and retry under request IDs. Package client is its public face.
//
// A Caller (caller.go) encodes a request (encode.go) and puts it in the queue of its partition
// (queue.go). That sends it on a conn (conn.go) once there is room (window.go), and decides about retries.
// routes.go knows where partitions are, and review.go notices silence. One mutex guards
// all of it; nothing blocks and no callback runs while it is held.
package driver
