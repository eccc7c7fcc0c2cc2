// Package wal is a node's write-ahead log, shared by all its partitions so that
// one synced write commits for all of them.
//
// The log is a chain of files, each with a row of records and a ring for copies of the newest. Three parties share
// a [Log], under a mutex that is never held during I/O:
//
//   - The node's core adds records to a buffer and to the index (append.go, index.go). It commits what has gathered
//     by starting one write to the ring, and may have several in flight (commit.go, ring.go, pace.go).
//   - The scribe writes the rows, mostly behind the commits and many at a time (scribe.go).
//   - The janitor trims old segments and readies the next ones, so that a commit
//     only ever overwrites blocks that the file system has already placed (janitor.go).
//
// record.go has the bytes, files.go the file names, and recover.go and resume.go the way
// back from a crash.
//
// # Format
//
// docs/formats.md has the notation, and the rules for changing a format.
//
// All of a node's partitions share one log. It is a chain of segments, named v1-NUMBER-PREVIOUS-SALT.wal, from the highest number
// back to the one whose PREVIOUS is 0. A segment outside the chain has been trimmed, and a missing link is damage. .free files
// await reuse.
//
// Segments grow from 256 KiB to 16 MiB, and a larger entry gets one of its own. Each is a row of records, whose header and kinds
// are in record.go. A record of entries replaces what its partition holds from its first sequence number on, or all of it after a
// gap. Package call describes their payloads. A map record says that the node has acted on that version of the map, and a store
// record that the store has reached that stamp. Format 1 has no store or seal records. All before a copy's offset was durable
// when the copy was written, and releases before 0.4.0 ignore and erase copies.
//
// A file ends with a ring, of an eighth of its size and from 48 KiB to 1 MiB. A commit is one synced write to the ring's next
// blocks. It holds two copies of all records from the first block that is not yet durable, so several commits can be in flight,
// and no write covers the only copy of a synced record. The row follows when the ring is half full, or after 200 ms. A commit of
// over a sixteenth of the ring goes to the row first, and then its last block is copied. Release 0.4.0 reads all of this.
//
// At a start the node replays the chain up to the first bad checksum, and mends what it can from the copies. If a bad one
// remains, it decides what that is:
//
//   - A valid fence, copy or checkpoint further on: Damage to synced data. The node sets the log aside.
//   - Anything else: A torn write, which was never acknowledged. Writing goes on from there.
//
// The bad record's own bytes are no evidence. Files are reused, so a tear can leave it within one bit of its checksum.
//
// A log is sealed after 100 ms of quiet. So damage passes for a tear only if it takes all the copies of a write from the 200 ms
// before a crash. Those lie side by side. When power fails, a disk may garble any 4 KiB block that it is writing.
//
// A segment can be trimmed from anywhere in the chain, once the store has flushed its entries. So an idle partition holds no
// segment, and a stuck one holds only those that it wrote in.
package wal
