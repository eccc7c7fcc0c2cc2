// Package replica is the replication protocol: primary-backup, with an in-sync set and epochs that outside controllers decide.
//
// It keeps the logs of a partition's replicas alike, says which entries are committed, and proves that a read was current.
// Entries are opaque to it. The layer above, package serve in a node, proposes them and applies them. The protocol has no
// I/O, clock or goroutine of its own, so the simulator runs the same code as a node. Comments cite its rules by number, R1 to
// R19, B1 to B4 and P1 to P3, and docs/failover.md lists them.
//
// # How it is driven
//
// A [Host] has all of one node's replicas, and each [Replica] has a [Service] that applies its entries. Events, such as a
// frame, a finished sync, a tick or a new map, change state, queue messages and make replicas due. They apply nothing. After a batch of them the caller runs
//
//	for range host.Due() {
//		r := host.TakeDue()
//		r.AdvanceCommit()
//		// apply r.Committed(), with r.MarkApplied for each, and r.Propose what clients ask for
//		r.Replicate()
//	}
//	host.Flush()
//
// Flush sends each peer one frame and starts one sync, however many partitions had work. That batching is why thousands of
// partitions cost little more than one.
//
// # A commit
//
//  1. The primary gives an entry the next sequence number, and appends it to its log (lead.go, log.go).
//  2. While its own disk works, it sends the entry to each follower, within a window (follower.go).
//  3. A backup takes the entry if it continues its log, syncs it, and acknowledges it (follow.go).
//  4. The entry commits once the primary and a quorum of in-sync backups have synced it: one of two, or two of four. It has
//     by then left for the other backups too, but nothing waits for them. Backups hear of the commit with later entries.
//  5. Each replica's Service applies it (apply.go). Nothing is applied before it commits, so nothing has to be undone.
//
// # A failover
//
// The controllers raise the epoch, which seals the replicas: each stops accepting entries, and reports where its log ends
// (seal.go). The controllers name a candidate whose log is long enough. That appends a marker entry, brings a quorum up to it,
// and asks for those to be recorded as the in-sync set (insync.go, backups.go). It serves once it has applied its marker. A
// planned handover is the same failover, begun by a primary that has first finished its requests (handover.go).
//
// A follower whose log differs is cut back to where the two part (history.go). One that is too far behind gets a snapshot
// (install.go).
//
// # A read
//
// The primary runs a read at once, but may have been deposed without knowing. So the reply waits until a quorum has echoed a
// round of messages that began after the read arrived (confirm.go). One round serves all partitions that two nodes share
// (rounds.go). A backup may answer a read too, once it has applied up to the primary's read index (readindex.go, backupreads.go).
//
// # Invariants
//
//   - Any quorum of backups includes one that a failover must seal. So once a newer primary can exist, an older one can neither
//     commit nor confirm a read, and the longest sealed log has every committed entry.
//   - A backup counts towards a quorum only while the controllers have it in the set, and it stops counting before they are
//     asked to remove it. So they always know whom to seal.
//   - Two logs that have an entry with the same epoch and sequence number are the same up to there.
//   - Timeouts decide when to act. No result depends on them.
//
// # What it does not do
//
// Replicas don't elect their leader, as Raft's do: thousands of groups would each need heartbeats and elections, whereas here
// liveness is judged once for each peer (peer.go), and one entry in the controllers' log fails over many partitions. Nor are
// there leases, which would save a read its round trip, but let a wrong clock cause a stale answer.
//
// The same links carry three things for the layer above, none of which decides a commit: each node's free space (capacity.go),
// claims on that space (claims.go), and which replies of pops a primary has released (releases.go).
package replica
