package driver

import (
	"errors"
	"net"
	"strings"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// Error is an error reply, or the client's own verdict in the same form. Its first word is its code.
type Error string

// The codes that the driver gives or acts on. Package client says what each means.
const (
	ErrUnknown       Error = "UNKNOWN"
	ErrUnavailable   Error = "CLUSTERDOWN"
	ErrOverloaded    Error = "TRYAGAIN"
	ErrConflict      Error = "CONFLICT"
	ErrIDReused      Error = "IDREUSED"
	ErrIDExpired     Error = "IDEXPIRED"
	ErrCrossSlot     Error = "CROSSSLOT"
	ErrOutOfMemory   Error = "OOM"
	ErrNoAuth        Error = "NOAUTH"
	ErrNoPermission  Error = "NOPERM"
	ErrWrongPassword Error = "WRONGPASS"
)

const (
	errWatchFailed = ErrConflict + " a watched key has changed"
	errExpired     = ErrUnavailable + " no node served the request before its client might resend it"
)

var (
	// ErrNull is what typed helpers and Reply's conversions return for an absent key, field or member.
	ErrNull = errors.New("tallow: no such value")
	// ErrClosed is returned once Close has been called.
	ErrClosed = errors.New("tallow: the client is closed")
)

func (e Error) Error() string { return string(e) }

// Code returns the error's first word, such as WRONGTYPE.
func (e Error) Code() string {
	code, _, _ := strings.Cut(string(e), " ")
	return code
}

// Is reports whether target is this error's code.
func (e Error) Is(target error) bool { return target == Error(e.Code()) }

// UnknownError is the error of a write that may or may not take effect. It matches ErrUnknown and its cause.
type UnknownError struct {
	RequestID string // empty if the write had none
	Cause     error
}

func (e *UnknownError) Error() string {
	return string(ErrUnknown) + " the write may or may not take effect: " + e.Cause.Error()
}

// Is matches ErrUnknown, and the cause unless that is an Error: those all promise that nothing changed.
func (e *UnknownError) Is(target error) bool {
	_, isCode := target.(Error)
	return target == ErrUnknown || !isCode && errors.Is(e.Cause, target)
}

// A verdict is what an error reply says about the attempt that drew it.
type verdict int

const (
	// stored: the command ran. Under a request ID, every attempt gets this same reply.
	stored verdict = iota
	// rejected: the command did not run, and nothing remembers that. An earlier attempt may have.
	rejected
	// misdated is rejected, for the date of the request ID. The error says how to date another.
	misdated
	// unread is rejected for want of buffers, before the request ID was looked up.
	unread
	// moved: ask the node that the error names.
	moved
	// busy: the command did not run; ask again shortly.
	busy
	// shed is busy because of an overload, which retries would make worse.
	shed
	// inDoubt: the command may yet run.
	inDoubt
)

func (e Error) refusal() command.Refusal { return command.Error(e).Refusal() }

func (e Error) verdict() verdict {
	if command.Error(e) == command.ErrNoMemoryForRequest {
		return unread
	}
	if _, ok := requestid.ParseRefusal(string(e)); ok {
		return misdated
	}
	switch e.refusal() {
	case command.Redirected:
		return moved
	case command.Overloaded:
		return shed
	case command.OutOfTurn, command.Unavailable, command.Restoring:
		return busy
	case command.InDoubt:
		return inDoubt
	case command.Withheld:
		if strings.HasPrefix(string(e), string(command.ErrInternal)) {
			return rejected
		}
	case command.NotRefused:
	}
	switch Error(e.Code()) {
	case "ASK":
		return busy
	case ErrOutOfMemory, ErrIDExpired, ErrIDReused, ErrCrossSlot, ErrNoAuth, ErrNoPermission, "EXECABORT", "NOSCRIPT":
		return rejected
	}
	// Any other ERR depends on the command or the data, so every attempt meets it.
	return stored
}

// IsAnswer reports whether an attempt's outcome is that of all attempts under its request ID, and so ends any doubt.
func IsAnswer(err error) bool {
	reply, isReply := err.(Error) //nolint:errorlint // Replies are never wrapped.
	return err == nil || isReply && reply.verdict() == stored || errors.As(err, new(*LongReply))
}

// movedTo returns the address in "MOVED <slot> <host>:<port>", where an IPv6 host has no brackets.
func (e Error) movedTo() string {
	address := string(e[strings.LastIndexByte(string(e), ' ')+1:])
	if colon := strings.LastIndexByte(address, ':'); colon >= 0 && address[0] != '[' {
		return net.JoinHostPort(address[:colon], address[colon+1:])
	}
	return address
}
