package command

import (
	"fmt"
	"strconv"
	"strings"
)

// Limits on what one call may carry.
const (
	// MaxKeyBytes bounds a key.
	MaxKeyBytes = 64 << 10
	// MaxMemberBytes bounds a hash's field, and a member of a set or sorted set. These become keys in
	// Pebble, which holds the first and last key of every file in memory, outside any budget.
	MaxMemberBytes = 256 << 10
	// MaxValueBytes bounds any other argument, and a string grown by APPEND or SETRANGE.
	MaxValueBytes = 32 << 20
	// MaxCallBytes bounds the payload of a command or of a whole MULTI block.
	MaxCallBytes = 64 << 20
)

// Error is the text of an error reply, starting with its code, such as "ERR".
// It never holds a line break. Every error from this package's parsers is one.
type Error string

func (e Error) Error() string { return string(e) }

// Errors that are found before a command is sent to its partition.
const (
	ErrCrossSlot  Error = "CROSSSLOT Keys in request don't hash to the same slot"
	ErrNotInteger Error = "ERR value is not an integer or out of range"

	// ErrOutOfTurn refuses a request that was sent behind one that has been refused.
	ErrOutOfTurn Error = "TRYAGAIN an earlier request was refused, so this one was not run"
	// ErrNoMemoryForReply takes the place of a read's reply when the budget for clients is spent.
	ErrNoMemoryForReply Error = "OOM the reply does not fit in the buffers for clients"
	// ErrNoMemoryForRequest refuses a large request before its request ID has been looked up.
	ErrNoMemoryForRequest Error = "OOM the buffers for clients are full; the request was not run"
	// ErrLinkFull refuses a request to a partition whose earlier ones fill a shared connection.
	ErrLinkFull Error = "TRYAGAIN earlier requests fill the connection's buffers; this one was not run"
	// ErrUnreadReplies refuses the rest of a pipeline. No stock client resends a command after OOM.
	ErrUnreadReplies Error = "OOM too many replies are unread, so this command was not run; send shorter pipelines"
	// ErrOverloaded is told from other refusals by its text, so that clients can ration their retries.
	ErrOverloaded Error = "TRYAGAIN too many requests are waiting; this one was not run"

	errBadVersion    Error = "ERR IFVERSION needs a version: a whole number, 0 for an absent key"
	errWrapperOrder  Error = "ERR ONCE may wrap IFVERSION and STRICT, but must come first, and none can be given twice"
	errLateRequestID Error = "ERR ONCE must wrap the first command of a MULTI block, or ONCEKEY be that, and then covers the whole block"
)

// Errors for input past a limit.
var (
	ErrValueTooLong = Error(fmt.Sprintf("ERR string exceeds maximum allowed size (%d bytes)", MaxValueBytes))

	errKeyTooLong    = Error(fmt.Sprintf("ERR key exceeds maximum allowed size (%d bytes)", MaxKeyBytes))
	errMemberTooLong = Error(fmt.Sprintf("ERR member or field exceeds maximum allowed size (%d bytes)", MaxMemberBytes))
	errCallTooLarge  = Error(fmt.Sprintf("ERR command or MULTI block exceeds maximum allowed size (%d bytes)", MaxCallBytes))
)

// WrongArity returns the error for a wrong number of arguments to the command called name.
func WrongArity(name string) Error {
	return Error("ERR wrong number of arguments for '" + name + "' command")
}

// Quote returns the start of a client's text, escaped and in single quotes, for use in an Error.
func Quote(text []byte) string {
	const longest = 128
	quoted := strconv.Quote(string(text[:min(len(text), longest)]))
	return "'" + quoted[1:len(quoted)-1] + "'"
}

// BadSubcommand refuses a command's second word, or the number of those that follow.
func BadSubcommand(args [][]byte, supported string) Error {
	return Error(fmt.Sprintf("ERR unknown subcommand or wrong number of arguments for %s. %s supports %s",
		Quote(args[1]), strings.ToUpper(string(args[0])), supported))
}
