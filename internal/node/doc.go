// Package node runs a storage node. It gives a serve.Host its disk, sockets and
// clock, and joins it to the client server, the engine and the controllers.
//
// node.go starts and stops the parts, core.go has the one lock under which they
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
// A damaged map, time, peers or starts is ignored. A folder of format 1 becomes format 2 once its node is admitted, and format 3
// at level 5 (folder.go). Format 3 only keeps older releases out.
//
// # The last process
//
// A node saves where it runs: the machine's identity, its lock file and its process ID. Its next start takes the first of these
// findings that fits, which decides whether the folder is whole (R16).
//
//   - A clean stop, or a new boot of the same hardware. Or, in the same boot, the same lock file or that the process is gone: Is
//     whole.
//   - Other hardware, another lock file, or that the process is still there: Counts as empty.
//   - Neither, as after a reboot with no hardware ID: Counts as empty if its host has changed, and the controllers saw the last
//     process fall silent.
package node
