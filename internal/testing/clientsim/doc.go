// Package clientsim runs the shipped driver, which the Go client and the gateway share, against a model of a cluster.
//
// A seed chooses the callers, their requests and the faults: refusals, lost connections, late packets, frozen nodes, slow commits,
// and failovers that keep only the start of the log. Time is simulated by testing/synctest, and the network is in memory.
// Each request has a key of its own, and its reply is its place in its partition's history. So the checks can compare
// what every caller was told with what really happened:
//
//   - D1: A write takes effect at most once, and a reply is that of its one effect.
//   - D2: After any error but UNKNOWN, a write has not taken effect and never will.
//   - D3: A stream's requests to one partition take effect in order, and no write runs behind a request that has failed.
//   - D4: A push does not run behind a write of its stream that a limit has stopped.
//   - D5: Every request ends, and succeeds if nothing goes wrong.
//
// network_test.go has the connections, cluster_test.go the nodes, callers_test.go the load, and checks_test.go these rules.
// The driver's goroutines and its random waits are real, so a seed makes a failure likely to recur, but not certain.
package clientsim
