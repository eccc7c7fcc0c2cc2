// Package blocksim plays blocks across slots from a seed, in simulated time and under faults.
//
// The coordinator, the engine with its store, the gate and the sweeper are the shipped code. The network and each partition's
// log are models: package sim tests replication. Every outcome is compared with a serial history, in which the engine runs each
// block whole, in one partition, at the instant of its commit. docs/contributing.md says how to run it.
package blocksim
