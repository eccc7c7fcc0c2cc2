// Package call holds what passes between a node's connections, its replicas and its engine:
// requests, replies and log entries, and the calls that they carry.
//
// # Payloads
//
// The log carries commands, not their results. An entry's first byte gives its kind. docs/formats.md has the notation, and the
// rules for changing a format.
//
//   - An empty payload is a tick, which moves the partition's time on.
//   - 0x00 is an audit, at which each replica takes its digest.
//   - 0x01 is a command or a transaction (proto/command/payload.go). From level 4 it may be a step of a transaction across slots
//     (proto/twophase/step.go). From level 5 a step may carry its transaction's time or be a trial of the pivot, and a script
//     that declares no key may carry its seed. A payload may then end with the counts of its messages' subscribers
//     (proto/command/counts.go) and its scripts' answers about them (proto/command/scriptinputs.go). It may also name a
//     provisional pop, which locks its keys until a step ends it. From level 6 such a pop may name the one that it follows.
//     From level 7 a Prepare or a Finish may name the restricted user who has sent it.
//   - 0x02, from level 6, is the same under IFWATCHED. Its token follows the request ID.
//   - 0x03, from level 6, is a call that runs ahead of open shares. It has the last entry whose share it has waited for, and then
//     its own payload.
//   - 0x81 is a batch of a restore, with its attempt, its number and its items (exec/transfer/batch.go).
//   - 0x82 has the settings, as varints: the feature level, the limits of a call, the state of the clock, and from level 5 the
//     lead of versions over it and what the partition noted as it left level 4 (proto/clustermap/level.go). Missing ones are 0.
//     From level 6, bits 15 and 14 of the level announce the feeds, and a promotion's hold on request IDs.
//   - 0x83, from level 4, is a grant of disk space. Its varints are the bytes for calls that may add data, those for other calls,
//     and the entry that it answers, or 0.
//   - 0x84, from level 5, is a recount. It names a hash, whose header is then set by its records (data/values/hash_recount.go).
//   - 0x85, from level 5, is an agreement, which ends the audits that follow an upgrade.
//
// The first entry of each epoch carries the settings, and so does another whenever they change. An entry is applied by the rules
// of the last settings before it, so every replica and every later replay decides alike.
//
// A write that exceeds the grant, or meets a locked key, changes nothing, and later writes are skipped until a grant answers it.
// From level 5 that also holds for a script outside a block that meets a limit. So a logged write may not have run, and may be in
// the log again.
package call
