// Package twophase is the protocol of a MULTI block across slots: a two-phase commit whose decision is an entry
// in the log of one of the block's own slots, the pivot. Nothing here does I/O.
//
// A coordinator, which stores nothing, sends Steps and reads Answers. Partitions keep Records. A primary
// holds requests for locked keys at a Gate, and a Sweeper settles what a dead coordinator has left.
//
// # Steps
//
// A slot's commands are its share. Each attempt at a block has a name of its own, and sends these steps with BLOCKSTEP.
// Any step may be lost, repeated or overtaken. The last three are accepted under overload and on a full disk.
//
//   - Peek reads a share, or checks that its keys are unchanged, with no lock and no entry. A block that only reads
//     tries that twice before it takes locks.
//   - Prepare, to every other slot, locks the share's keys. The primary tries the commands, undoes them, and votes with
//     their replies. A later round replaces the share, for commands that depend on other slots' replies.
//   - Decide runs the pivot's share, and stores a commit record, and the whole reply under the request ID.
//     That entry is the commit, and the client is answered.
//   - GiveUp has the pivot bar the attempt, unless it has committed, and say which.
//   - Finish has a locked slot run its share or drop it, and unlock.
//   - Forget has the pivot delete a batch of commit records.
//
// The blocks of a board go another way, so that they never wait for each other: see Open shares.
//
// # Rules
//
// Comments cite these by number, and package blocksim breaks each. Paths are under internal/.
//
//   - T1: Locks and commit records are replicated state (records.go).
//   - T2: Nothing reads or writes a locked key. A call that reaches one is undone, and waits (data/values/locks.go).
//   - T3: A share runs with the time, seed and limits of its Prepare. So a locked key does not expire, and the vote
//     holds (exec/engine/participant.go).
//   - T4: A slot remembers each attempt that it has locked for, like a request ID (exec/engine/participant.go).
//   - T5: Locks and outcomes belong to an attempt, not to its request ID. No other restricted user may change or finish a lock (records.go).
//   - T6: Once a Decide has been sent, only the pivot's word frees a lock (client/coordinator/decide.go, sweeper.go).
//   - T7: The pivot bars each attempt that it does not commit, for as long as it would accept its date (exec/engine/pivot.go).
//   - T8: A commit record stays until every share has run (client/coordinator/decide.go, sweeper.go).
//   - T9: The pivot checks the request ID, and every final answer passes through it (exec/engine/pivot.go).
//   - T10: A slot votes against a request ID that it knows for the same set of keys (exec/engine/participant.go).
//   - T11: Primaries sweep: they send GiveUp for an old lock, and Finish for an old commit record (sweeper.go, node/sweeps.go).
//   - T12: A block that peeks reads its pivot only after all its other slots have answered (client/coordinator/peek.go).
//   - T13: It is answered only if, after that read, their keys prove unlocked and unchanged (client/coordinator/peek.go).
//   - T14: A block acts at one instant. Its shares read one time, and it gets an outcome only if nothing that they found or set
//     expires before the last of them has taken its keys (span.go, client/coordinator/instant.go, exec/engine/instant.go).
//   - T15: A block that may be retried takes another pivot only once its first key's slot has stored that choice, as the reply
//     under its request ID (client/coordinator/referral.go).
//
// A restore drops all records, and the pivot refuses votes from before it.
//
// # Open shares
//
// From clustermap.Level6, a block whose pivot uses a sorted set has open shares, if all the others' commands are listed (sharelists.go) and none
// of their keys is watched. An open share binds itself to no reply. It is locked, and runs after the decision, in the order of the pivot's log.
// T1 to T13 and T15 hold for it, but for T2's calls that run ahead. G6 takes the place of T3 and T14.
//
//   - G1: Open shares of one pivot may hold a key together, if each has only plain reads and bounded writes, and writes no key that it
//     has read. The Prepare is tried against the limits. The Finish has none, but that a read fails if its reply or its share has outgrown
//     them. From clustermap.Level7 any other open share is alone: no share joins it and no call passes it, so it runs whole, within the
//     limits. All other locks exclude each other too, and a Decide passes none (records.go, exec/engine/openshares.go).
//   - G2: A share's predecessor is that of the pivot's latest earlier commit record with an open share in the same slot. The pivot
//     tells it with its word, and every Finish carries it. Shares that only read are in the commit record too (open.go).
//   - G3: A share runs only when its predecessor has gone. Until then its Finish waits at the gate, and the predecessor is swept
//     early. An undecided share delays no Finish. A backup runs the shares of its cut in the order of the commit records.
//   - G4: A call of one slot runs ahead of the open shares on its keys, if each of them has all its keys and was logged after
//     the call arrived. It waits for the others, and the log says which those are (command.Call.PassesAfter, sharing.go).
//     Any other waiter keeps later shares from the key. A call arrives no sooner than an earlier one of its connection, on
//     other keys, has started (serve/locks.go).
//   - G5: The pivot stores a Receipt under the request ID, and each slot its share's replies under the attempt's name. The client is
//     answered after the Finishes. A retry gets the receipt, waits until that attempt's shares have gone, and collects their replies.
//   - G6: The block's instant is the pivot's time at the Decide, which first moves that on to the latest Prepare's. Each share runs at
//     that time, and moves its own partition's on to it. Held keys stay at the time of their oldest lock, or of the last share
//     that has run, and a call that runs ahead does so at that time (exec/engine/openshares.go).
//   - G7: Of several hot boards, the largest is the pivot, and open shares hold the others (client/coordinator/boards.go).
//   - G8: A block in a gateway's pipeline opens its shares at once. Its Decide goes behind the connection's earlier commands to that
//     partition, and stops the log unless it commits, so that later ones are refused. Any other way to its end waits until
//     the earlier ones have returned, and holds up the later. So do a block's votes and peeks. One that only reads is not tried again once
//     later commands may have followed its commit (client/coordinator/turn.go, front/pipeline/spread.go).
//   - G9: A script across slots that comes to a hot pivot ends there: the Decide runs it again, with the other slots' votes for its
//     first replies, and refuses the block if it then leaves the slot. A union or intersection ends there on scratch keys (ending.go).
//   - G10: Where clients wait for a key, only shares that just feed them hold it together, and no write runs ahead. The primary alone
//     knows its waiters, so only its gate enforces this (serve/awaitedshares.go).
//
// Why that is strictly serializable: a block takes effect at its Decide, when all its keys are held. Blocks of different pivots never
// hold a key together, and those of one run in its log's order, so each slot shows a prefix of that order. A share that a call passes
// was prepared, and so decided, after the call arrived, and after every block that the call sees. So the call has an instant before it.
//
// # Waiting
//
// Requests for locked keys wait at the primary, outside the log (gate.go, serve/locks.go). When a Finish is logged,
// the commands that waited follow it at once, and then the Prepare of the oldest block. A first attempt waits for nothing.
// If it meets a lock, the next takes the contended slots in rising order, so no cycle can form. A pivot whose share can't
// vote is reserved in its turn instead (client/coordinator/reservation.go). An open share first waits
// where it is, for a few tens of milliseconds at most, since its block's other shares hold up none of its kind. A write that meets a lock on
// a key that it does not name, as a script may, stops its partition's log for one commit, so that its connection keeps its order.
//
// # Provisional pops
//
// A client without a request ID can't ask again for a reply that it has missed. So a call of one slot that removes what it
// returns, a pop for short, runs in two phases too. Its entry acts as a Prepare. The process that has the client's socket,
// the pop's owner, stands in for the pivot, and its Finish is the pop's verdict: it confirms the pop or withdraws it.
//
//   - P1: The entry finds the call's reply, changes nothing, and locks the keys that it has used. One that takes nothing locks
//     nothing, and one that publishes is final. A gateway's request ID gets its stored reply only when the pop runs (exec/engine/pops.go).
//   - P2: The owner confirms the pop if its client is still there for the reply, and otherwise withdraws it. The verdict is
//     repeated until it is answered, and bars a pop that it has overtaken (front/calls/pops.go).
//   - P3: The primary releases the reply once the owner has answered since the commit, and a quorum of backups has then heard of that pop.
//     Without a verdict, a pop that no primary can have released is withdrawn. Any other may have been delivered, and runs
//     when it has held up a request for a second (serve/offers.go, verdicts.go, and repl/replica/releases.go).
//   - P4: Pops that share a key, or follow each other in a pipeline, form a stack. Each has the reply that it gets if all under it run.
//     If one is withdrawn, those over it are dropped and started again. One that is confirmed confirms those under it (stack.go).
//   - P5: No reply reaches its client before those under it have. An owner confirms a pop only once it has written the reply, and only
//     then do the backups hear of the next. That one's reply leaves once the verdict has been applied, so a new primary
//     withdraws any pop that has a lock under it. Whoever dies, a key thus loses one element at most.
//   - P6: A node that was deposed with a reply of its own learns from the log whether that pop has run. If it loses its copy first,
//     the answer to its withdrawal tells, since a slot remembers the pops that it has run without their nodes (serve/strays.go).
//   - P7: Only its run says whether a script has popped (exec/engine/conduct.go). It is logged on trial, as any write. If it pops, it
//     is taken back and stops the log, and the primary logs it again as provisional (serve/trials.go).
//     It has not waited its turn in its pipeline, so the primary withdraws it and runs it again until that has come (front/pipeline/turns.go).
//
// # Convoys
//
// A coordinator runs blocks that want the same keys as one, a convoy, which nodes can't tell from any other block.
//
//   - C1: A block is refused or tried again only when its convoy is known to have changed nothing. A convoy that is too
//     large is halved, and after any other error each block goes on alone (client/coordinator/convoy.go).
//   - C2: Commands across slots share rounds by guessing their replies. A convoy commits only when the latest votes lead to
//     the very same shares (client/coordinator/replay.go).
package twophase
