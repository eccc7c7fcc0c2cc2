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
// To read the source, follow tx.go and key.go, and then a type.
//
// # Format
//
// docs/formats.md has the notation, and the rules for changing a format. A key's header is these varints (data/values/header.go):
//
//   - flags: The type, plus 8 if the key is frozen, 16 for a hash in the order of insertion, 512 for a hash with fields that
//     expire, and from level 5, 1024 if it has a final version. The bits from 32 to 256 describe a large value's encoding.
//   - version, expiry: The key's.
//   - count, size: Its elements, and their bytes.
//   - generation: 0 if the value is packed behind the header.
//   - head: A large list's first index, zigzag-encoded.
//   - final: Only with the flag 1024. VERSION then replies with this, less the number of fields that have yet to expire.
//
// These are the types, by number, and their packed forms:
//
//   - 1 string: Its bytes. It is packed up to 32 KiB.
//   - 2 hash: Field and value strings in turn. It is packed up to 256 fields and 8 KiB.
//   - 3 set: Member strings, in canonical order. It is packed up to 256 members and 8 KiB.
//   - 4 list: Element strings, from head to tail. It is packed up to 256 elements and 2 KiB.
//   - 5 sorted set: See data/zset/packed.go. It is packed up to 128 members, names of 64 bytes, and 8 KiB.
//   - 6 stream, from level 4: A hash of numbered pages, which form B+ trees (data/stream/stream.go). It is packed up to the
//     limits of a hash.
//
// Those limits are not part of the format: a reader accepts either form at any size, and replicas may differ. A hash's order is
// part of it. It is that of insertion until the hash first has over 128 fields or 8 KiB, and canonical from then on.
//
// # Adding a type
//
// Add these. Paths are under internal/.
//
//   - Its number, feature level and layout: data/values/types.go.
//   - Its operations, which charge the meter: a new file in data/values.
//   - How to import it from Valkey: kinds in tools/importer/key.go.
//   - How to carry it between slots: kinds in client/coordinator/carry.go.
//   - Keys and random commands for the tests: addType, in its family's test file.
package values
