// Package snapshot is the stream in which a partition travels between nodes and into backups.
//
// # Format
//
// docs/formats.md has the notation, and the rules for changing a format.
//
// A snapshot is a partition's logical content, with no areas, generations or packing, and nothing that has expired, unless that
// has yet to be announced as an event. Moves, backups and archives all use it.
//
//	"TLWSNAP" version(1)
//	length(4) checksum(4) payload(length)      repeated; length is 1 to 65,536
//	0(4)      checksum(4)                      the end
//
// Each checksum is the CRC-32C of all payloads so far. Joined together, the payloads are:
//
//	epoch seq time versionBase metadata settings setBack           version 1 lacks the last two
//	3 locks                                                        if there are any
//	4 scripts                                                      likewise
//	5 head tail era former-era former-end inboxes                   from level 6, after any part in a feed
//	1 name flags version expiry count [final] ([expiry] element)*count   for each key, in canonical order
//	6 piece                                                        for each piece of the outbox
//	2 key value                                                    for each record of request IDs, in key order
//	0
//
// metadata, settings, locks, scripts, name, key and value are strings, and the rest are varints. flags are a header's, without
// those of the encoding. With the flag 512, each element follows its own expiry. An element is as follows:
//
//   - String: The value, as a string.
//   - Hash: Field and value strings. Order: that of insertion with the flag 16, or else canonical.
//   - Set: A member string. Order: canonical.
//   - List: An element string. Order: head to tail.
//   - Sorted set: A member string, and the score as a string of 8 bytes. Order: canonical.
//   - Stream: A page's number and content, as strings. Order: canonical.
//
// A reader refuses a newer version, a wrong checksum, a missing end, a repeated or misplaced name, a key with no element, and a
// score that is not a number.
//
// An audit compares digests. A digest is the XXH64 of three numbers: the hash of the snapshot without request IDs, the sum of the
// remembered requests' hashes, and one for the dates of forgotten IDs.
package snapshot
