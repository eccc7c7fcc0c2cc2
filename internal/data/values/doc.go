// Package values shows a node's records as partitions of keys, which hold strings, hashes, sets,
// lists, sorted sets and streams.
//
// A command reaches its keys through a Tx. A small value is packed into its key's record, and a
// large one is spread over a record for each element. Replicas may differ in that, so no result depends on it.
//
// Everything runs on the node's core unless its comment says otherwise. Byte
// slices passed in are copied. Byte slices handed out are read-only, and valid
// until the next change to that key or the end of the Tx; in an iterator, until
// the next element. A value must not be changed while it is being iterated over.
// Disk errors never come back from a Tx as values: they go to records.Options.OnFatal.
//
// To read the source, follow tx.go and key.go, and then a type. docs/formats.md describes the bytes.
package values
