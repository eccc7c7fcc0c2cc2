// Package acl is Valkey's access control: users, the rules that describe them, and what those allow. It does no I/O.
//
// # Tallow's own commands
//
//   - ONCE, IFVERSION, IFWATCHED, STRICT, TALLOW and BLOCKSTEP need what the commands that they carry need.
//   - ONCEKEY and WATCHID need any access to their key.
//   - A kept request ID, in any form, also needs write access to its first key, and any command that writes.
//   - WATCHTOKEN and IFUNCHANGED need +watch.
//   - SHELVE needs +script|flush, and SHELVED +script|show.
//   - FLUSHIDS needs +flushall.
//   - DROPREPLY needs write access to its key, and any command that writes.
//   - VERSION, FREEZE, ZAROUND and the rest need their name or category.
//
// In the Go client's protocol any user may send PING, READONLY, MULTI and EXEC, and EXISTS and IFUNCHANGED for its own keys.
// Adapters need EXISTS of one such key under ONCE, so that is allowed on any connection.
//
// A gateway whose own user may not run ACL LIST serves only that user. For functions that user needs +eval, +eval_ro,
// +function|dump and, for changes, +function|restore.
//
// # Limits
//
// Matching one request against its user's key and channel patterns may take about 33 million byte comparisons, plus two for each
// byte of its names. Beyond that it gets NOPERM. After a change of the user, an open block counts as one request, and so do a
// connection's waits and subscriptions. ACL LOG has one process's last 128 entries. ACL SAVE does nothing, and ACL LOAD is
// refused.
//
// # Changes and outages
//
// A node that has not confirmed a change gets it when it hears a controller or a peer. One node may be stopped, which means that
// the controllers call it down and its peer port refuses connections. A node whose process the answering one sees to have ended,
// on its own machine, does not count. A change takes up to 3 s longer when a node or gateway has just started or paused.
//
// A gateway that has heard no node for 3 s holds logins and commands, as does a node that has heard neither a controller nor a
// peer. With neither a password nor users, it holds only new connections. PING still works on an open one. A rebuilt map keeps
// the changes of both its histories.
package acl
