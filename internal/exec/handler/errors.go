package handler

import (
	"fmt"

	"lanternfall.example/tallow/internal/proto/command"
)

// Errors that several commands share. Where Valkey has the error, so are its words,
// because applications match on them.
const (
	errWrongType  command.Error = "WRONGTYPE Operation against a key holding the wrong kind of value"
	errFrozen     command.Error = "FROZEN the key is frozen and refuses changes until THAW"
	errSyntax     command.Error = "ERR syntax error"
	errNoSuchKey  command.Error = "ERR no such key"
	errNotFloat   command.Error = "ERR value is not a valid float"
	errNegative   command.Error = "ERR value is out of range, must be positive"
	errOutOfRange command.Error = "ERR value is out of range"
	errOverflow   command.Error = "ERR increment or decrement would overflow"
	errScoreNaN   command.Error = "ERR resulting score is not a number (NaN)"
)

// replyTooLarge is for a call without a Limit. Only at level zero can that be one that writes.
func replyTooLarge(wrote bool) command.Error {
	if wrote {
		return command.Error(fmt.Sprintf("UNKNOWN the command ran, but its reply exceeds %d bytes", MaxReplyBytes))
	}
	return command.ErrReplyTooLarge + command.Error(fmt.Sprintf(" %d bytes; ask for less at a time", MaxReplyBytes))
}
