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
// # Longer runs
//
// Add these to go test ./internal/testing/faults -v -timeout 0. -race applies to the servers too.
//
//   - More random faults: TALLOW_TEST_SEED=2 TALLOW_TEST_ROUNDS=200 and -run RandomFaults, with TALLOW_TEST_TLS=1 for TLS.
//   - Larger collections: TALLOW_TEST_ELEMENTS=60000 TALLOW_TEST_MEMORY_MIB=2048 and -run LargeCollections.
//   - More data than memory: TALLOW_TEST_GROUPS=100 TALLOW_TEST_MEMORY_MIB=160 TALLOW_TEST_ROUNDS=25 and -run LargeCollections.
//   - Power cuts, which need root and loop devices: TALLOW_TEST_POWER_ROUNDS=10 and -run Power.
//   - Two holders rolled back under load: TALLOW_TEST_ROLLBACKS=1 and -run ThirdReplica.
//   - How long each fault stalls clients: TALLOW_TEST_STALL_TRIALS=20 and -run Stalls.
//   - Slow machines, which need user namespaces, /dev/net/tun and iproute2: TALLOW_TEST_LIMP_TRIALS=10 and -run Limping.
//   - No failover at peak load: TALLOW_TEST_CALM_MINUTES=30 and -run NoFlapping.
//   - No collapse under overload: TALLOW_TEST_OVERLOAD_SECONDS=60, and -run Overload on two cores or -run Surge on four.
package faults
