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
// docs/formats.md describes the bytes.
package records
