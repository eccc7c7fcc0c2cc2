// Package backup copies a running cluster into a folder or a bucket (location.go), and fills an empty
// cluster from there.
//
// take.go and restore.go are the two commands. Both reach each partition's primary
// through a primaryClient, which follows failovers and moves. manifest.go and file.go
// are the folder's format, and package transfer is what nodes see of all this.
//
// A backup is of one instant. capture.go gathers each partition's base (base.go), the entries after
// it (follow.go, spool.go) and a cut (cut.go). rebuild.go then replays the entries up to that cut.
// Several runs can share one (share.go): they agree on the cut (agree.go) through the location (board.go), and each resumes from its journal.go.
//
// An archive (archive.go, segment.go) is the same parts, with a cut every second. archiver.go writes it, from a
// track for each partition, archivecheck.go watches its files, and unpack.go makes a backup of any of its cuts.
//
// # The files of a backup
//
// docs/formats.md has the notation, and the rules for changing a format.
//
// A backup is a folder, or the same files under a prefix in S3.
//
//   - partition-00000.zst and on: One partition each, in a Zstandard frame with a window of at most 1 MiB. With N files, slot S
//     is in file ⌊S × N / 16384⌋.
//   - manifest.json: Written last. A folder without it is a partial backup.
//   - in-progress, shares/, scratch*/: An unfinished backup's claim, coordination and working files.
//
// The manifest has these fields:
//
//   - kind, format: "tallow backup", and 1 to 4.
//   - cluster: The ID of the cluster that was copied.
//   - started, finished, instant: By the clock of the command's machine. Without "instant", the partitions are of different
//     instants.
//   - generation: The highest generation of keys' versions, from which a restored cluster starts.
//   - node_memory: A --memory, in bytes, that holds any of the sorted sets. Not in format 1.
//   - partitions: For each file: its bytes and sha256, and the keys and requests in it.
//   - checksum: The SHA-256 of the other fields, without instant, as compact JSON in this order.
//
// Each file holds a snapshot. Its records of request IDs name each request's slot, so that a restore can deal them out to another
// number of partitions:
//
//   - 'r' group(8): Requests, each "1 time(8) digest(16) fingerprint(8) slot(2) varint(n+1) reply(n)". A kept one starts with
//     "2 time(8) seconds(4)" instead, from feature level 6.
//   - 'z': Pairs of varints, "from" and "to". IDs of those dates were forgotten, and must never run. Format 1 has only one "to".
//
// The digest is the XXH3-128 of the ID's length, the ID and its key. The fingerprint is the XXH3-64 of the encoded command. The
// reply is in the protocol-neutral form of proto/resp.
//
// # Cuts
//
// To get one instant, the command takes a snapshot of each partition, its base, without the stored replies that a backup leaves
// out, and collects the entries that follow. It then takes a cut, which lists where every partition's log ends, and replays the
// entries up to there with the nodes' own engine. No clock takes part. Package tap takes the cuts.
//
//   - C1: All nodes but the busiest give their logs' ends, and hold back later commits. Once all have answered, the busiest gives
//     its own. That is the instant. Without it, a held node has an effect whose cause the busiest lacks.
//   - C2: Only then are the others released. Without it, the busiest has an effect whose cause a held node lacks.
//   - C3: A held end that a commit has passed is void, so a node may end its hold by itself. Without it, the same happens.
//   - C4: At its release each primary is confirmed, as for a read, or its ends are void. Without it, a deposed primary gives an
//     old end.
//   - C5: The cut counts once the entry at each end has committed in that epoch, and the command has it. Without it, a failover's
//     other entries get in.
//   - C6: A part of a transaction across slots that is locked at the cut is run if the cut has its commit record, and dropped
//     otherwise. A provisional pop is run. Without it, a transaction is torn.
//
// Entries are never replayed into a restored cluster, because a restore gives keys new versions, and logged guards name the old
// ones.
//
// # The files of an archive
//
// An archive keeps the bases, entries and cuts, and leaves the replay to the restore. It has these files:
//
//   - archive.json: kind ("tallow archive"), format, a random id, the cluster's ID and partitions, the first segment whose cuts
//     are kept, and a checksum: the CRC-32 of the others as compact JSON.
//   - bases/SEGMENT-PARTITION-RANDOM.zst: A snapshot in a Zstandard frame.
//   - segments/GROUP/NUMBER: About a second of all partitions' entries. Numbers run from 1, and the group is the number ÷ 1,000.
//
// A segment has this layout:
//
//	"TLWSEG" format(2) length(4) CRC-32(4) header(length) entries...
//
// The header is CBOR (tools/backup/segment.go). It names the last segment that has a cut, that cut's time, and the era and
// version of the map whose history the archive follows. It has a row for each partition that changed, with its base, its last
// position, and the size and checksum of its entries. A checkpoint is a segment with a row for every partition.
// The header also has the highest key versions so far, which a restore of any instant passes.
//
// A segment is created only if it is absent, which fences a second archiver, and only after the bases that it names. To restore a
// time, find its cut in the headers, read the rows from the checkpoint before it, and replay each partition from its base.
// Pruning raises "first" before it deletes anything, unless the disk is too full for that.
package backup
