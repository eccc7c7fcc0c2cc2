package command

import (
	"slices"
	"strings"

	"lanternfall.example/tallow/internal/proto/resp"
)

// A Refusal is what an error reply means for its command, and for those that were sent behind it.
// It travels between processes as the reply's text, which only [Error.Refusal] reads.
type Refusal uint8

const (
	// NotRefused is any reply that is the command's answer, such as the error for a mistake. It holds nothing back.
	NotRefused Refusal = iota
	// Redirected names another node.
	Redirected
	// OutOfTurn only follows an earlier refusal.
	OutOfTurn
	// Overloaded says that too much is waiting already.
	Overloaded
	// Unavailable says that the partition could not run the command in time.
	Unavailable
	// Restoring says that the cluster serves nothing until its restore has ended.
	Restoring
	// InDoubt says that a write may yet take effect.
	InDoubt
	// Withheld refuses a sound command for its size or for want of resources. If that
	// command was to return data, its client still lacks the data, so no write may run behind it.
	Withheld
)

// These begin the errors that are Withheld although their code is ERR, like that of a mistake.
const (
	ErrReplyTooLarge  Error = "ERR the reply would exceed"
	ErrResultTooLong  Error = "ERR this command can build a result of"
	ErrResultTooLarge Error = "ERR one command or block can build"
	ErrTooManyKeys    Error = "ERR too many keys for one reply"
	ErrTooLongForLCS  Error = "ERR the strings are too long for LCS"
	ErrInternal       Error = "ERR internal error"
)

var withheld = [...]Error{
	ErrReplyTooLarge, ErrResultTooLong, ErrResultTooLarge, ErrTooManyKeys, ErrTooLongForLCS, ErrInternal, errCallTooLarge,
}

// These begin the errors for the limits of a command, script or block across slots. They are Withheld too.
const (
	ErrCarriesTooMuch   Error = "CROSSSLOT a command may take"
	ErrScriptTooCostly  Error = "CROSSSLOT a script whose keys span slots may take"
	ErrTooManyRounds    Error = "CROSSSLOT a script or block may take"
	ErrTooManySlots     Error = "ERR a block may span"
	ErrShareTooLarge    Error = "ERR a block may have"
	ErrDecisionTooLarge Error = "ERR a block across slots may have"
	ErrLocksHotBoard    Error = "ERR a block across slots never locks a large sorted set that is busy, so nothing was changed; "
)

var limitsAcrossSlots = [...]Error{
	ErrCarriesTooMuch, ErrScriptTooCostly, ErrTooManyRounds, ErrTooManySlots, ErrShareTooLarge, ErrDecisionTooLarge, ErrLocksHotBoard,
}

func (e Error) startsWith(start Error) bool { return strings.HasPrefix(string(e), string(start)) }

// Refusal classifies the error.
func (e Error) Refusal() Refusal {
	if slices.ContainsFunc(limitsAcrossSlots[:], e.startsWith) {
		return Withheld
	}
	return e.RefusalWithinSlot()
}

// RefusalWithinSlot is Refusal for the error of a command that a node runs, which may be any text of a script's.
// It decides the outcomes of logged entries, so it must stay the same in every release.
func (e Error) RefusalWithinSlot() Refusal {
	switch e {
	case ErrOutOfTurn:
		return OutOfTurn
	case ErrOverloaded:
		return Overloaded
	}
	switch code, _, _ := strings.Cut(string(e), " "); code {
	case "MOVED":
		return Redirected
	case "TRYAGAIN", "CLUSTERDOWN":
		return Unavailable
	case "LOADING":
		return Restoring
	case "UNKNOWN":
		return InDoubt
	case "OOM":
		return Withheld
	}
	if slices.ContainsFunc(withheld[:], e.startsWith) {
		return Withheld
	}
	return NotRefused
}

// RefusalIn classifies a protocol-neutral reply, which need not be an error.
func RefusalIn(reply []byte) Refusal {
	if !resp.IsError(reply) {
		return NotRefused
	}
	return Error(resp.ErrorMessage(reply)).Refusal()
}

// InvitesRetry reports whether stock clients may send the command again by themselves, to the same server.
func (r Refusal) InvitesRetry() bool {
	return r == OutOfTurn || r == Overloaded || r == Unavailable || r == Restoring
}
