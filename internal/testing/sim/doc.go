// Package sim runs a whole cluster inside one goroutine, from a seed, under faults.
//
// The replica.Host, the controller.Core and package failover are the shipped code.
// Their disks, networks, clocks and data are simulated, and take every liberty
// that their ports' contracts allow. A run has three parts: the cluster starts;
// faults strike it under load (faults.go); everything is healed, and it must
// recover (recovery.go). history.go, order.go and maps.go check it throughout.
//
// Windows and budgets are so small that a few entries fill them. Faults strike at random, and just after steps of the protocol.
// Most runs damage only as much data as Tallow tolerates. The others empty more disks, and a partition must then be right
// or refuse. A search also fails if a fault or rare path in coverage.go never happened.
//
// It leaves out the real log, store, commands and sockets, and package node, and it imitates controller.Session.
// Package faults covers those.
//
// No binary imports this package. docs/contributing.md says how to run and replay it.
//
// # Other runs
//
// Each partition's data is one register. -sim.first sets a search's first seed, -run AsAStandby has the cluster follow a scripted
// source, -run AsAPair has two whole clusters switch and fail back, and -run TwoHundredNodes -sim.large 10 plays a cluster of 200 nodes.
// Package blocksim takes the same flags. Package clientsim takes -sim.first and -sim.seeds, and replays a seed only roughly. The simulator of package copies takes -seeds.
package sim
