// Package replica replicates partitions: it commits writes, confirms reads, seals
// epochs and brings laggards level. It has no I/O, clock or goroutine of its own,
// so the simulator runs the same code as a node.
//
// A Host holds all of one node's replicas. Its caller feeds it events, a batch at
// a time, and then calls Flush, which turns everything that they caused into one
// frame for each peer. The rules that comments name, R1 to R18, are set out in
// docs/failover.md.
//
// The protocol is in the types replica, leader and follower: read replica.go, lead.go,
// follower.go, follow.go, seal.go, insync.go, confirm.go and apply.go. Serving clients is
// a separate job, which each replica gives to five parts:
//
//	admission  starts or holds each request             serve.go, held.go, grants.go
//	inflight   ends the started ones, keeping order     inflight.go, order.go, offers.go
//	shedder    refuses the excess under overload        overload.go
//	window     bounds how far the log runs ahead        pace.go
//	timeShare  shares the core with other partitions    share.go
package replica
