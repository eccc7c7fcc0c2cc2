package command

import "strings"

// These begin the errors by which a command is refused for the size of its reply or for the node's own trouble.
// Their code is ERR, like that of a mistake, which holds nothing back.
const (
	ErrReplyTooLarge  Error = "ERR the reply would exceed"
	ErrResultTooLong  Error = "ERR this command can build a result of"
	ErrResultTooLarge Error = "ERR one command or block can build"
	ErrTooManyKeys    Error = "ERR too many keys for one reply"
	ErrTooLongForLCS  Error = "ERR the strings are too long for LCS"
	ErrInternal       Error = "ERR internal error"
)

var withholding = [...]Error{
	"OOM ", ErrReplyTooLarge, ErrResultTooLong, ErrResultTooLarge, ErrTooManyKeys, ErrTooLongForLCS, ErrInternal, errCallTooLarge,
}

// Withholds reports whether an error refuses a sound command for its size or for want of resources.
// If that command was to return data, its client still lacks the data, so no write may run behind it.
func Withholds(message string) bool {
	for _, start := range withholding {
		if strings.HasPrefix(message, string(start)) {
			return true
		}
	}
	return false
}
