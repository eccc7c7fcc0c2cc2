// Package engine is the state machine beneath replication: it turns committed
// log entries into changes to the store, and calls into replies.
//
// Around the handlers it adds all that concerns a call as a whole: request IDs,
// versions and watches, MULTI blocks, expiry, prefetching and admission. Its state
// after an entry depends only on the entries so far.
//
// Everything here runs on the node's core unless its comment says otherwise.
//
// # Longer searches
//
// CI runs each random search briefly. These go further, and on a slow machine need -timeout 0. The first compares commands with a
// real valkey-server, and the second scripts. The third compares an engine that is short of memory and crashes with a healthy
// one. The fourth checks all types, expiries, copies, scripts, limits and blocks across slots at once against a model.
// The fifth compares replicas that are preempted, restarted and refilled, after each entry.
//
//	go test ./internal/exec/engine -run Valkey -seed 7 -steps 100000
//	go test ./internal/script -seed 7 -scripts 50000
//	go test -tags invariants ./internal/exec/engine -run Cramped -first-seed 100 -seeds 200
//	go test ./internal/exec/engine -run MixedFeaturesFollow -first-seed 100 -mixed-seeds 200
//	go test ./internal/exec/engine -run HasBeenThrough -first-seed 100 -replica-seeds 200
package engine
