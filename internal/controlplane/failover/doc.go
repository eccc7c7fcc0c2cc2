// Package failover decides who holds and leads each partition. It has no I/O,
// clock or goroutines. docs/failover.md gives the outline, and the
// rules that comments cite, R1 to R19 and S1 to S7, are below.
//
// [State] is what the controllers replicate: [State.Apply] takes a [Command] and
// enforces every rule that safety rests on. [Director] lives only on their
// leader: it hears the nodes, keeps the timers and writes the commands. A
// Director that is stale or wrong can cost time, never a write.
//
// A controller replays its log at each start, so what State.Apply does with a
// command may change only together with the map's [clustermap.Level].
//
// # The rules
//
// "The set" is the in-sync set. This package enforces the controllers' part of these rules, and package replica the nodes'.
//
//   - R1: Each start of a node is a new incarnation. The set names incarnations, not nodes. Without it, a blank disk would vouch
//     for writes that it has lost.
//   - R2: Incarnations are issued in rising order, and a superseded one is ignored. An order is only for the incarnation that it
//     names. Without it, two processes would act as one node.
//   - R3: An entry commits when the primary and a quorum of in-sync backups have synced it. Without it, a lost machine could be
//     its only holder.
//   - R4: Before it answers a read, the primary hears a quorum echo a round that began after the read arrived. An echo names the
//     last map that changed its sender's partitions, by era and version, and counts only if the primary has that map and still
//     leads. Without it, a deposed primary would serve stale data.
//   - R5: A failover first commits a higher epoch, which freezes the set. A replica that learns of it syncs it, stops leading,
//     shuts out earlier epochs and reports its log's end, as one step. Without it, a write could commit after that report.
//   - R6: Any of these answers suffice: the recorded primary's; those of enough recorded backups to include one of every quorum;
//     or one from every member's node in any incarnation, if the primary's copy is not empty or at most a quorum of copies are.
//     Without it, a write's only holders might not be asked.
//   - R7: A copy counts as empty unless its folder holds all that the incarnation in the set wrote. Without it, a half-refilled
//     folder would pass for a whole one.
//   - R8: The highest position among sufficient answers is a floor. A candidate must be sealed in this epoch, and have reached a
//     floor. It is recorded before it is told, and an epoch has only one. Without it, a replica that is behind could lead.
//   - R9: A candidate logs a marker for its epoch, and brings a quorum to that point. A log is cut back only to where its epochs
//     part from the leader's. Without it, logs would differ, or lose committed entries.
//   - R10: A candidate commits and serves nothing until it is recorded with its new set. A failover before that starts from the
//     old set. Without it, a second failure could promote the laggard.
//   - R11: Only the leader changes the set, by a compare-and-set at the controllers. A new member counts once it is recorded, and
//     is refused if its copy counts as empty. Without it, a write could rest on a replica that no failover asks.
//   - R12: To drop a backup, the primary stops counting it, and waits until a quorum of the rest hold all that is committed.
//     Having asked, it doesn't count that backup until it sees a later set. Without it, a delayed request could leave a write
//     with too few holders.
//   - R13: No two members of a set share a machine. In a move within a machine, one change of the set swaps the two copies.
//     Without it, one machine would acknowledge writes alone.
//   - R14: If a move would put a quorum of backups in the primary's zone, the leader keeps fewer of them in the set, provided
//     that over a quorum of replicas work in two other zones. Without it, one zone would acknowledge writes alone.
//   - R15: Controllers that have founded their group, rebuilt the map or slept, change no set or leader until they have heard the
//     nodes that would know of a later map. Without it, a backup could go on from before a change that the controllers have
//     forgotten too.
//   - R16: A copied or moved folder counts as empty, unless its last process is proven to have ended (see package node). Without
//     it, copies would answer for a pair that is only cut off.
//   - R17: The quorum changes as a set does, and only to the one that the number of copies calls for. The leader counts the
//     higher one meanwhile. It asks for a rise once twice that many backups work, and the new quorum holds all that is committed.
//     Without it, a failover could ask too few replicas.
//   - R18: A node that is new, or back from being dormant, joins no set until over a quorum of machines have saved a map that
//     says so, or a recovery is forced. The same holds before nodes that have shared a machine join one together, and before a
//     quorum falls. Without it, controllers with an old map would not know to wait for a write's only holder.
//   - R19: Before a write is answered, its entry is handed to the socket of every backup that follows the log and is within its
//     window: 4 MiB for the partition, and 8 for the link. Without it, a healthy backup could lack a write whose other holders
//     were rolled back unnoticed.
//
// For R7, the controllers know a folder by its random ID and by the last map that its log noted, which tells which process last
// wrote to it. Nodes also report their logs' lengths, and those of the peers that they have lost, which they save while no
// controller is heard. A log that has since shrunk counts as empty. A folder that has lost its mark in a reboot is admitted only
// once the other nodes have been heard, or after 5 s. A mark that comes later counts for the failovers that have no leader yet.
//
// A backup leaves the set once it has been silent, behind or hung for 4 s. A quorum always stays.
//
// # When and to whom a partition fails over
//
// Each step of a failover is one entry in the controllers' log, shared by all the partitions that take it. Hot partitions go
// first. A failover starts when enough backups to seal the partition suspect the primary, when its node restarts, or when it
// resigns. It never starts only because the controllers can't hear the primary, which may be serving well.
//
// A peer is suspected when its link closes, or after --silence (125 ms). False alarms, a poor network and crowded CPUs lengthen
// that, up to twelve times. If a partition's links are saturated, no other primary would do better, so repeated failovers back
// off to 30 s.
//
// Among the replicas that may lead, the controllers prefer one that has not just failed, that its peers can reach, and that has
// applied its log. One that makes no progress is replaced. No single broken link blocks a failover, since controllers pass on
// messages for nodes and for each other. If the two survivors of three can't reach each other, a fourth machine is given a copy.
//
// # After the controllers restart
//
// Their folders may be old without showing it, so each founding holds every partition. It serves as before, but its set and
// leader stay until one of the cases below applies. A node is heard once it has taken the new era's map, on the folder that it
// had before.
//
//   - Every replica is heard: One of them takes part in any change.
//   - The primary and a quorum are heard, one of which has not restarted: One of them takes part in any change but a forced
//     recovery, for which they must stop.
//   - Every node is heard, but for a quorum of machines: Any acknowledged write has a holder among them.
//
// The last case leads to an inquest: a failover that asks every replica, since one may have joined the set unseen. It then passes
// over the epochs that a missing node may have led. If most controllers' folders are seen to be empty, old or copied, every node
// must at least be present for it, unless only one is not heard and a member of the set is still running. Then, and after a
// rebuild, it does without one machine at most, since two may be the only ones to know of a new node. A node is dormant once it
// has been down for --repair-after and has no replica left. By R18 two machines would know of its return, so it is not counted
// while only one other is missing. The last case does not apply if any machine's marks show a forced recovery that the map lacks.
//
// A standby's partition is also released once a majority of its replicas hold a new instant.
//
// Controllers that are rolled back with their memory found no group. So a leader also holds every partition if it has slept: its
// clock, or the cluster's time at a node, has jumped by 5 s.
//
// Where epochs and versions may have been forgotten, they rise by a million, and by the seconds since they last did so. Of two
// such leaps from one map, the later goes further. On the folders of a release before 0.4, partitions are held only if the
// folders show cause, and can't do without their primary.
//
// # Rebuilding the map
//
// Each node saves the map in its folder every 2 s, and at once for rare changes, such as a new node.
//
//  1. Every node offers its newest map, and lists the partitions that it holds.
//  2. The leader waits for every node that has shown a map which it lacks, and every node in the newest map, which must name the
//     same controllers. A forced recovery waives both.
//  3. It raises the version, epochs and incarnations far beyond any that may have been issued. It then seals each partition on
//     all the nodes that hold it, or should.
//  4. All of those must answer, with at most a quorum of empty copies, and the partition is held as after a founding. From there
//     it is an ordinary failover.
//
// # A standby
//
// A standby's partitions are Following. They have no leader, and their set is the replicas that keep up.
//
//   - S1: The standby asks for each cut, and a node of the source takes it. The source stores nothing of its standby. Without it,
//     holds would last for round trips between regions.
//   - S2: A replica deletes its own data, logs what it pulls, and applies nothing past the instant. One that has no instant to
//     keep applies up to a later cut, the horizon. Without it, it could not go back to the instant.
//   - S3: A cut becomes the instant once a majority of each partition's replicas has synced its end, and applied nothing past it.
//     The controllers commit that, and nodes save it before they act on it. Without it, one lost machine would leave no instant.
//   - S4: Only the controllers give up a copy, for a new snapshot or a move, and only while another holds the instant. Without
//     it, a long cut of the link would leave none.
//   - S5: Promotion starts a generation above the source's. Each replica cuts its log back to the instant, and only a log that
//     ends there, or in that generation, may lead. Without it, half a block could survive.
//   - S6: A cut comes with a map of the source's that is as new as any primary's, and the standby's own time is noted with it. It
//     becomes the instant only with those settings, or later ones. Without it, a promotion could bring back a deleted user, or
//     age keys by the difference of the two clusters' clocks.
//   - S7: A cluster that turns to a successor discards each partition whose generation that one may have used too, and all
//     of them if it lacks the map that the successor last followed. A standby stops if a log of its source gets shorter within a
//     generation. Without it, one position could name two entries.
//
// In a switch the source yields, the standby takes its last cut as the instant, the source begins to follow, and only then is the
// standby promoted. So the two never both serve.
package failover
