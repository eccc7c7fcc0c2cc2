// Package twophase is the protocol of a MULTI block across slots: a two-phase commit whose decision is an entry
// in the log of one of the block's own slots, the pivot. Nothing here does I/O.
//
// A coordinator, which stores nothing, sends Steps and reads Answers. Partitions keep Records. A primary
// holds requests for locked keys at a Gate, and a Sweeper settles what a dead coordinator has left.
// docs/blocks.md has the rules, T1 to T11, that comments cite.
package twophase
