// Package serve turns clients' requests into log entries and reads, applies committed entries, and answers.
//
// It lies between a node's connections, which hand it a [call.Request], and two things that know nothing of each other: the
// replication protocol in package replica, and the [Machine] that holds the data. Like the protocol it has no I/O, clock or
// goroutine of its own. A [Host] is given events in batches, and Flush then gives a turn to each partition that has work.
//
// # The life of a request
//
// Every request is finished exactly once. Until then it is in one of five places.
//
//		             ┌──► logged ───► running ──┐       a write, or a read that must follow one
//		Submit ──► held                         ├──► finished
//		             ├──► running ──► unconfirmed       a read
//		             └──► parked                        a blocking pop, until it is woken and held again
//
//	  - Held (held.go). Something stops it from starting: there is no primary, its data is on disk, a key is locked, or the log is
//	    too far ahead. dispatch in admission.go lists the obstacles in order. Most requests meet none, and are never queued. The rest
//	    wait in one queue for each connection, and are tried again when something changes.
//	  - Logged (inflight.go). It has been proposed, and waits for its entry to commit. The reply is made as that is applied (apply.go).
//	  - Running (running.go). The Machine is at work on it. A long call runs in slices, and has its partition to itself meanwhile.
//	  - Unconfirmed (confirm.go). A read has its reply, and waits for the protocol to show that this node was still the primary.
//	  - Parked (parking.go). A blocking pop has found nothing, and waits outside the log for a push. waking.go has the rule
//	    by which it is served.
//
// A provisional pop makes one more stop. Once its entry is applied, its reply is an offer, which waits until it may be released (offers.go).
//
// # Invariants
//
//   - Only a request that is not in the log may be refused, and a refusal promises that it never runs. One that is in the log ends
//     with its reply, or as [call.Unknown]. So everything that could stop a write is checked before it is proposed.
//   - Whatever else decides an entry's outcome is logged with it or before it, since every replica must reach the same one. That
//     includes the disk space that it may use (grants.go), and the number of subscribers that a script sees (subscribers.go).
//   - A connection's requests to a partition take effect in the order in which they were sent. When one is refused, so are those
//     that were sent before the client could know (order.go).
//   - Requests outlive an epoch. A deposed primary learns from the next one's log what became of its writes, and answers them or
//     starts them again, so that their clients see a pause and not an error.
//
// One case bends the first invariant. A write that turns out, as it is applied, to need more disk space, an answer or a locked
// key changes nothing, and stops the log: every replica skips the writes behind it. The primary then starts them all again.
//
// # Load
//
// An entry can't be taken back, so the log is kept short and the queue forms before it, where requests can still be refused.
// window.go bounds how far the log runs ahead of applying, here and at the backups. overload.go refuses what would wait too long.
// share.go divides the core's time among partitions, and throttle.go slows costly writes while a replica is catching up.
// precedent.go admits a hot board's updates together. preview.go only warms the processor's cache, and changes no outcome.
//
// # Words
//
// A connection of the Go client or a gateway carries many callers' requests. Those of one caller that must keep their order are a
// run (see [call.Turn]). A step is one phase of a transaction across slots, which locks keys (locks.go, and package twophase).
package serve
