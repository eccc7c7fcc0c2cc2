// Package script runs Lua 5.1 scripts as Valkey does, on the compiler and virtual machine of gopher-lua.
//
// Every replica runs each script, so its result, and whether a limit stops it, may depend only on its text, its
// Request and the replies to its commands. gopher-lua promises neither that nor any bound on one instruction's time
// and memory. So it is given a rewritten syntax tree (rewrite.go), tables of this package's own (table.go), and none
// of its libraries. A change to what anything here costs decides entries differently, and needs a new feature level.
//
// Pay before working: the host then runs long work where it holds up nobody else. cost_test.go holds each function to both.
//
// # Bounds
//
// These add to the limits of work and memory in docs/limits.md#scripts.
//
//   - A text may have 100,000 tokens, 2,000 functions, 10,000 names and constants in a function, and 500 levels of nesting.
//   - Calls may be 16,000 deep, or 500 inside pcall or a coroutine, and those nest 200 deep. The calls under way may hold 524,288
//     values, or 65,536 inside those.
//   - A reply may have 60 levels, and JSON 1,000. An error or status is cut at 32 KiB.
//   - A script may learn 1 MiB of channels' names and counts of subscribers, in up to 32 runs.
package script
