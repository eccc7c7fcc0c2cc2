// Package node runs a storage node. It gives a serve.Host its disk, sockets and
// clock, and joins it to the client server, the engine and the controllers.
//
// node.go starts and stops the parts, core.go has the one goroutine on which they
// meet, links.go and copies.go talk to other nodes, and folder.go guards the data folder.
//
// # The folder
//
// A node keeps these files in its --dir. docs/formats.md has the notation, and the rules for changing a format.
//
//   - node.json: The format, the node's name, its cluster, a random disk ID, notes of suspected damage, and a checksum.
//   - node.copy: The same, in case that is damaged.
//   - log/: The log of package wal.
//   - store/: The store of package records.
//   - map: A recent cluster map, from which the controllers can be rebuilt, and the times at which the node lost partitions: a
//     value as package controller encodes it and its CRC-32.
//   - time: The cluster's time, with the boot ID and the kernel's clocks: JSON and its CRC-32.
//   - peers: From level 6, how far the peers' logs had got when the node last heard no controller: a controller value and its
//     CRC-32.
//   - starts: For each of the last 1,024 starts, a random number and the log's length, and their CRC-32.
//   - lock: Locked while the node runs.
//   - crash: The trace of the last run, if it panicked.
//   - halted: JSON: the partitions whose changes the last run panicked in saving, and their positions. A start deletes it.
//   - salvage/: A store being made from a damaged one.
//   - damaged/: Logs and stores that were set aside. The node deletes their files if it needs the room.
//
// A damaged map, time, peers or starts is ignored. A folder of format 1 becomes format 2 once its node is admitted, format 3
// at level 5, and format 4 at level 7. The last two only keep older releases out.
//
// # The last process
//
// A node saves where it runs: the machine's identity, its lock file and its process ID. Its next start takes the first of these
// findings that fits, which decides whether the folder is whole (R16).
//
//  1. It is whole after a clean stop, or a new boot of the same hardware. So it is in the same boot, if the lock file is the same
//     or the process is gone.
//  2. It counts as empty on other hardware, with another lock file, or if the process is still there.
//  3. Otherwise, as after a reboot with no hardware ID, it counts as empty if its host has changed and the controllers saw the
//     last process fall silent.
//
// # Marks
//
// Marks are kept in a directory named tallow-marks-UID, which has those of the last 1,024 folders. They also show a folder that
// has run elsewhere. If a recovery is forced on old folders, the newer ones count as old instead.
//
// # Data of older releases
//
// After an upgrade from 0.3, each partition is audited as soon as all its replicas are in sync, and again until they agree. A
// hash with wrong counts is counted anew, and the node logs its name. If the copies then differ only in hashes, with no majority,
// the backups take the primary's copy, one at a time.
//
// For folders of release 0.2, the length of a stop counts from their last write. After the cluster's time has gone back, data
// from release 0.1 refuses clients' own request IDs until its old time comes.
//
// Of this release and one before 0.4.0, whichever node or tool is started second exits with the reason, and a controller logs it.
// An old gateway logs it, and serves only its own user, without pub/sub.
package node
