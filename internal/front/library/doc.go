// Package library makes loaded scripts and functions known everywhere. Nodes and gateways share it.
//
// The cluster keeps its scripts on shelves, which are part of some partitions' state. Each process
// has a cache in front of those, which a flush empties (flushes.go). A node puts the script into every entry that runs it.
// A function is run as such a script, once it has been looked up (catalog.go).
//
// # Functions
//
// A call that was already under way when its library changed may run the old code. A library's top level may use all of Lua, but
// no command, and FUNCTION STATS shows no running function. Stock cluster clients send a change to every node. The first makes
// it, and for a minute each other that it could reach answers it once with success.
package library
