// Package records keeps a node's applied state as records: Pebble beneath a write-behind cache.
// It knows how keys are laid out, and nothing about the types of values.
//
// A record is looked for in these places, in this order:
//
//	change set   what the partition's open Tx has written, which nothing else sees
//	cache        recently used records; never the only copy, so free to evict
//	layers       committed changes that Pebble has not been given yet
//	Pebble       everything else, with its own write-ahead log off
//
// A layer goes to Pebble as one batch, together with the applied positions of the
// partitions that it touches. A crash keeps a prefix of the batches, so each
// partition comes back whole at some position and the node's log supplies the rest.
//
// Four structures in memory are derived from the records of one collection, and may be dropped at
// any time: a sorted set's tree, a scan cache, a name filter and a rank index. No result depends on their presence.
//
// Everything runs on the node's core unless its comment says otherwise. Byte slices passed in
// are copied. Byte slices handed out are read-only, and valid until the next change to that record
// or the end of the Tx; in a scan, until the next record. Disk errors go to Options.OnFatal.
//
// To read the source, follow tx.go, changeset.go, partition.go, writeback.go and flush.go.
//
// # The store on disk
//
// The store holds the applied state of all partitions. docs/formats.md has the notation, and the rules for changing a format.
//
//   - FORMAT: The line "tallow store 2".
//   - pebble/: A Pebble database in FormatValueSeparation, without a log of its own. Values of 256 bytes or more may be in blob
//     files.
//   - INVENTORY: The size and checksums of each of Pebble's files, and each partition's flushed position. It shows a file that is
//     damaged, or from another copy (data/storefiles/inventory.go).
//   - staging/: Snapshots and large results on their way in. It is emptied at each start.
//   - BALLAST: Up to 32 MiB, which is given up when the disk is full.
//
// Each opening of the store is a run with a random number, and a flush's stamp is its run and its count. The log records the
// stamps, so a store that is older than its log is known to be damaged.
//
// # Records
//
// Each copy of a partition has an area, a number that prefixes all its Pebble keys. Area 0 is the catalog, so replacing a whole
// partition changes one record. A large value's elements lie under a generation, a number that is never used again, so they can
// be deleted in the background.
//
// These are the Pebble keys and their values. Package values describes a header.
//
//   - 0(4) 'p' partition(2): The partition's state: its areas, last applied position, time, totals and settings, and from level 4
//     its locks and scripts (data/records/catalog.go).
//   - 0(4) 's': The disk ID under which the store was made, and the last stamps of recent runs.
//   - area(4) 'k' cursor(4) name: A key's header, and its value if that is packed.
//   - area(4) 'b' name: A copy of the header, for keys of 256 KiB or more. Empty in format 1.
//   - area(4) 'e' expiry(8) name: Empty. It lists keys by expiry.
//   - area(4) 'm' generation(8) cursor(4) name: A hash field's value, or empty for a set's member.
//   - area(4) 'm' generation(8) index(8) [fraction(4)]: A chunk of a string, or a list's element or bundle of elements
//     (data/values/bundles.go).
//   - area(4) 'o' generation(8) bucket(2): The members and scores of one of a sorted set's 1,024 buckets
//     (data/records/buckets.go).
//   - area(4) 'r' ...: Request IDs and their replies (data/idtable/format.go and kept.go).
//   - area(4) 't' end(8): From level 6, a part of the feeds' outbox (data/values/outbox.go, proto/feed).
//
// A name's cursor is the top 32 bits of its XXH64 hash. The canonical order of keys, fields and members is by cursor, and then by
// name. SCAN, snapshots and random picks use it. A partition's position is written in the same batch as that entry's changes, so
// after a crash the log supplies exactly what is missing.
package records
