// Package faults holds the tests that strike real Tallow processes with faults under load.
//
// Every scenario runs on a rig (rig_test.go): a cluster whose links pass through proxies
// (network_test.go), whose disks and clocks can be made to misbehave (package inject), and
// whose clients' every attempt is checked at the end (package history).
//
// That check uses small collections, allows expiry to be 1.1 s off, and leaves out WATCH and pipelines. The witnesses
// check those beside it, and large collections are compared with twins in a real valkey-server.
//
// A cut holds back bytes and hang-ups, and then delivers them late or drops them, which keeps a laggard truly behind.
// Power loss shuts down a process's ext4 file system without a flush. Direct writes survive that, so it is the
// scenario with a stalled fsync that shows that the log's syncs are waited for.
//
// docs/contributing.md tells how to run the long versions and the table of stalls.
package faults
