// Package replica is the replication protocol: primary-backup, with an in-sync set and epochs that outside controllers decide.
//
// It keeps the logs of a partition's replicas alike, says which entries are committed, and proves that a read was current.
// Entries are opaque to it. The layer above, package serve in a node, proposes them and applies them. The protocol has no
// I/O, clock or goroutine of its own, so the simulator runs the same code as a node. Comments cite its rules by number, R1 to
// R19 in package failover, and B1 to B4 and P1 to P3 below.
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
//
// # Rounds and partners
//
// A node sends to a peer in rounds: one frame for all their partitions, one sync on each side, and one frame back. A busier link
// thus sends larger frames, not more of them. A hot partition's entries wait for no round.
//
// Entries go to all backups, and commit with the fastest quorum, so a slow or distant backup delays nothing. If a slower link is
// still in its round when an entry commits, it gets another frame at once (R19).
//
// A read is confirmed by a quorum alone, so each node picks as few fast peers as cover its partitions. These are its partners. It
// asks another backup if one is late. The round for a large batch of reads leaves while they run.
//
// # Reads at backups
//
// A backup shows only a state that the primary had while the read waited. So reads at all replicas fit one order.
//
//   - B1: After a read arrives, the backup asks the primary for its read index, the last entry that it has applied. It runs the
//     read once it has applied as much. Without it, a read would miss an acknowledged write.
//   - B2: Only a serving primary answers, and it confirms the index as it would a read. The question counts as its sender's echo.
//     Without it, a deposed primary would vouch for stale data.
//   - B3: A backup runs no read while it has applied more than the primary is known to have. Without it, a later read at the
//     primary could go back in time.
//   - B4: The read runs at the time that the primary gave. One that meets an overdue key or a lock is redirected. Without it, an
//     expired key, or half a block, could show.
//
// # Entries that panic
//
// A panic may happen on one replica only, so it can't be a command's outcome. The replica undoes the command, stops applying, and
// goes on logging.
//
//   - P1: A replica never answers or skips an entry that panics. A request that waited for it gets UNKNOWN. Without it, replicas
//     would differ, or an acknowledged write would vanish.
//   - P2: A replica that has stopped does not serve, and a primary resigns. Without it, one bad copy would stop the partition.
//   - P3: A primary that has run the entry sends a fresh copy to each replica that stopped before it. Without it, the partition
//     would stay a copy short.
//
// A panic in a read, or before a write is logged, costs only that reply. One while the store saves a partition's changes can't be
// undone, so the node restarts in place. It then stops that replica before its unsaved entries, and serves the others.
//
// # Messages
//
// Two nodes share one link for all their partitions. Each link frame holds one or more of these frames, each behind its length.
// Every field is a varint.
//
//	format=1  receiver's incarnation  health  message...
//
// health has bit 0 set if the sender does not hear the receiver, and bit 1 if its disk is stalled. A frame without messages is a
// heartbeat. A link that is silent for 3 s is dialled again.
//
// A message starts with its kind. message.go lists the fields in order.
//
//   - 2 probe (from primary): Describe your log.
//   - 3 hello (from backup): Where its log starts, where each epoch in it ends, and how far it has applied.
//   - 4 append (from primary): The commit position, the previous position, and entries.
//   - 5 ack (from backup): How far it has synced and applied.
//   - 6 ask, 14 echo (from either): A round that confirms reads. The echo has the version and era of the last map that changed
//     the sender's partitions.
//   - 8 pulse (from either): How fast the sender is, by which a slow machine is found.
//   - 9 room (from either): The space left on its disk, and for sorted sets.
//   - 10 unready ack (from backup): As 5, and it could not take over at once.
//   - 11 applied append (from primary): As 4, and it has applied up to the commit position.
//   - 12 query, 13 index (from backup, primary): How far a backup must have applied to answer a read.
//   - 15 claim, 16 promise (from primary, backup): Disk space to set aside for a write, or the entry that frees it; and whether
//     the backup has it.
//   - 17 release, 18 its ack (from primary, backup): The version up to which the replies of provisional pops may leave; and what
//     the backup knew before.
//   - 19 mark (from any): How far the sender's log is synced.
//   - 20 release, 21 its ack (from primary, backup): As 17 and 18, with the pops that are excepted. From level 6.
package replica
