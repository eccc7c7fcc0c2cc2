// Package command describes every command that Tallow knows, in one table, and
// turns a client's arguments into the payload that the replicated log carries.
//
// Routing, ONCE, the out-of-memory refusal, COMMAND and docs/command-reference.md all
// read the same row. The code that runs a row lives in package handler, so that
// clients can import this package without the storage engine.
//
// # Adding a command
//
// Paths here are under internal/. Each family has its own files, and a range of opcodes in proto/command/table.go. For a bit
// command:
//
//  1. Add a row to proto/command/table_bits.go; spec.go explains the columns. Give it the unreleased feature level, so that
//     primaries refuse it until every replica can apply it.
//  2. Write the handler in exec/handler/bits.go, and add it to that file's bind call. It must validate before it changes
//     anything, and depend only on its arguments, the data, and the entry's time and seed. One marked StreamsResult also needs a
//     forecast there.
//  3. Give its costliest forms to addCostliest in exec/engine/family_bits_test.go, and any new words of its syntax to
//     placeholders. Fixed cases go in exec/engine/testdata/traps_bits.txt.
//  4. Regenerate the reference with go test ./internal/proto/command -update, and run go test ./internal/exec/...
//     ./internal/proto/acl.
//
// The tests build random commands from the row's syntax, compare replies and permissions with Valkey's, and fail if the command
// does something that its flags don't declare. Other code reads those flags, never the command's name. A new flag needs a rule in
// exec/engine/flags_test.go.
//
// A command with several keys works across slots once it has a recipe in client/coordinator/program.go. A Local command is bound
// in front/session or a runLocal, and must check its own feature level.
package command
