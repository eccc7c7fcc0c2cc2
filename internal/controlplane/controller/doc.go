// Package controller runs the Raft group that owns the cluster map, and the
// session through which a node talks to it.
//
// [Core] is one member. It has no I/O, clock or goroutines, and draws chance only
// from the generator it is given, so that a simulator can run it from a seed.
// [Serve] wraps it in a disk, a port and a timer. What the group decides is in
// package failover; how it survives its members' restarts is in founding.go.
//
// # Restarts
//
// Three or five controllers form a Raft group. Each node keeps a link to all of them, so a new leader reaches it at once.
//
// Raft assumes that a member never forgets, but a disk can be rolled back. So a controller takes a new Raft ID at every start,
// and has no vote until it has caught up.
//
//   - If a majority has kept running, the leader adds the newcomer as a learner, sends it the state, and swaps it for the old
//     voter.
//   - Otherwise, once all are up, the one with the highest term and index founds the group again. A minority of disks may be old
//     or empty.
//   - If --controllers has changed, the new list needs a majority of the old one's folders, or a forced recovery.
//   - If most folders were old or empty and a good one turns up, they found the group again on it. But the history of a forced
//     recovery wins, so to go back on one, delete every folder that took part in it.
//   - If none turns up, they stop at the first word from a node whose map they lack, and rebuild the map.
//
// A node whose marks show that a forced recovery gave up its map does not stop them. Once the other machines have been heard, it
// sets its data aside in damaged/, and joins empty.
//
// Each founding begins an era with a random ID. A map is named by its era and version, so controllers on old folders notice a
// node that has seen more, even after their own version has passed it.
//
// # Format
//
// docs/formats.md has the notation, and the rules for changing a format.
//
// Every value that a controller stores or sends is one byte of format, now 2, and one CBOR item. A reader skips keys that it
// doesn't know, and takes a missing one as zero. So a field that an older release can safely ignore needs no new format. From
// level 5 the stored term has format 3, and from level 7 format 4, which keep older releases out of the folder.
//
// The folder holds a lock and a bbolt file, controller.db. Each save is one synced transaction. bbolt doesn't check its values,
// so each is followed by its CRC-32.
//
//   - Bucket head, key term: The highest Raft term seen.
//   - Bucket head, key snapshot: A term, an index, and a failover.State: the map, the nodes' known disks, and the moves and
//     failovers under way.
//   - Bucket head, key seating: The addresses of the last group joined, this controller's place in it, and its machine's
//     identity. Not in format 1.
//   - Bucket entries, key index(8): A term, an index and any failover.Command. Entries follow the snapshot without a gap.
//
// For a forced recovery, the map has the boot and process ID of each incarnation that a set names (proto/clustermap/process.go).
// From level 6 it has a cluster's role in a pair, and a standby's instant, whose ends are packed as varints
// (proto/clustermap/standby.go). The map has each user's name and rules, with passwords as SHA-256. From level 5 it also has the
// era and version at which each was made and last changed (proto/clustermap/users.go).
//
// There is no vote or Raft membership, because a restarted controller never resumes its old part in Raft.
//
// The folder may also have these files:
//
//   - controller.db.shown: What the last tallow recover said could be lost.
//   - controller.db.damaged: A file that could not be read. The controller then started empty.
//   - controller.db.replaced-TIME: The file from before it joined a group with another history. Tallow never reads or deletes it.
package controller
