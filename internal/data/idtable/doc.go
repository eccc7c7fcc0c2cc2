// Package idtable makes a retried write take effect at most once.
//
// An ID carries the time of its event. Each partition has a Table that remembers the reply to
// every ID it has run, and a horizon below which IDs are refused, so forgetting never causes a
// repeat. Records lie on disk in immutable pages, grouped into slices of ID time. One Index per
// node says, within a memory budget, which page might hold an ID, so a fresh ID reads nothing.
// A kept ID has no time, and is looked up on the disk every time: see kept.go.
//
// Tables and the Index are single-threaded. Export is not tied to a thread.
package idtable
