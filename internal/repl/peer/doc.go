// Package peer makes the authenticated links between nodes, controllers and
// admin commands.
//
// [Dial] and [Listener.Serve] both yield a [Conn] whose other end has proved
// that it knows the cluster secret. A Conn carries checksummed frames, or a byte
// stream cut into such frames. A [Queue] sends on one without ever blocking.
//
// # Format
//
// docs/formats.md has the notation, and the rules for changing a format.
//
// Nodes, controllers and admin commands reach each other over TCP, optionally inside mutual TLS 1.3. A link carries frames, whose
// numbers are little-endian:
//
//	length(4) check(4 or 16) payload(length)
//
// A payload has at most 256 MiB, or 4 KiB during the handshake. A longer one, or a bad check, ends the link. The handshake must
// take under 10 s:
//
//  1. The caller sends "TALLOW", a zero byte, the version byte 2, and a frame with a random nonce of 32 bytes.
//  2. The listener does the same. Both hang up if the versions differ.
//  3. The caller sends a frame with its proof and its hello.
//  4. The listener does the same, or sends an empty frame if the proof was wrong.
//
// Each side's proof and key are:
//
//	proof = HMAC-SHA256(secret, role ‖ caller's nonce ‖ listener's nonce ‖ hello)
//	key   = HMAC-SHA256(secret, "K" ‖ caller's nonce ‖ listener's nonce ‖ role)
//
// role is the sender's: C for the caller, and L for the listener. A hello is JSON, with the link's purpose, the cluster's ID, the
// names of the sender and the intended receiver, and the era and version of the map that admitted a node. Either end hangs up if
// those don't fit its own. A caller also states the feature level that it supports, as a tool does again in each request to a
// controller. One that states none is from before 0.4.0, and is refused. A backup, archive or restore gives the era and version
// of its own map, and a node of another history puts its requests off.
//
// In the handshake, under TLS, or without a secret, the check is the CRC-32C of the length and the payload. Otherwise it is an
// AES-256-GCM tag under the sender's key, with the payload as additional data, and the count of earlier such frames as the nonce.
// So nobody without the secret can add, change, repeat or drop a frame, but anybody on the path can read it.
//
// A link has one of these purposes:
//
//   - controller, control, admin: A controller's messages with its peers, nodes and admin commands (controlplane/controller).
//   - replicate: Replication (repl/replica/message.go).
//   - snapshot, probe: A partition's snapshot, and a test that such a link can be made (node/copies.go).
//   - digest: An audit's result (node/audit.go).
//   - recount: The name of a hash that a backup found miscounted (node/oldhashes.go).
//   - transfer: The requests of backup, archive, restore and a standby's nodes (exec/transfer/message.go).
//   - cut: A standby's requests for cuts, in CBOR (proto/control/standby.go).
//   - scan: Pages of a SCAN, for a partition's former primary (node).
//   - sweep, sweep-detour, relay, scripts, users, users-check: Old locks, published messages, scripts and users (node).
//   - survey: Slow commands and traffic (proto/survey).
package peer
