package client

import (
	"errors"
	"net"
	"strings"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// Error is an error reply, or the client's own verdict in the same form. Its
// first word is its code, and errors.Is compares codes:
//
//	if errors.Is(err, client.ErrConflict) { ... }
type Error string

// Only ErrUnknown leaves a write in doubt. After any other error the call has changed nothing.
const (
	// ErrUnknown means that a write may or may not take effect. Retry with the same request ID to find out.
	ErrUnknown Error = "UNKNOWN"
	// ErrUnavailable means that no node served the request in time.
	ErrUnavailable Error = "CLUSTERDOWN"
	// ErrOverloaded means that the partition has more work than it can do soon.
	ErrOverloaded Error = "TRYAGAIN"
	// ErrConflict means that the key was not at the version given to IfVersion.
	ErrConflict Error = "CONFLICT"
	// ErrIDReused means that the request ID was already used on this key with other arguments.
	ErrIDReused Error = "IDREUSED"
	// ErrIDExpired means that the request ID is too old to be remembered.
	ErrIDExpired Error = "IDEXPIRED"
	// ErrFrozen means that the key has been frozen.
	ErrFrozen Error = "FROZEN"
	// ErrWrongType means that the key holds another type.
	ErrWrongType Error = "WRONGTYPE"
	// ErrCrossSlot means that the keys of a command or a block do not share a slot.
	ErrCrossSlot Error = "CROSSSLOT"
	// ErrOutOfMemory means that the node has no room for the write.
	ErrOutOfMemory Error = "OOM"
	// ErrNoAuth means that the cluster wants a password.
	ErrNoAuth Error = "NOAUTH"
	// ErrWrongPassword means that the cluster refused Options.Password.
	ErrWrongPassword Error = "WRONGPASS"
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
	// RequestID is the write's ID, if it had one. Repeat the call under Once(RequestID) to learn the outcome.
	// ErrIDReused then means that the client has withdrawn the write, which never ran.
	RequestID string
	// Cause is why the client stopped trying.
	Cause error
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
	// moved: ask the node that the error names.
	moved
	// busy: the command did not run; ask again shortly.
	busy
	// shed is busy because of an overload, which retries would make worse.
	shed
	// inDoubt: the command may yet run.
	inDoubt
)

func (e Error) verdict() verdict {
	if e == Error(command.ErrOverloaded) {
		return shed
	}
	if _, ok := requestid.ParseRefusal(string(e)); ok {
		return misdated
	}
	switch Error(e.Code()) {
	case "MOVED":
		return moved
	case ErrOverloaded, "LOADING", "ASK", ErrUnavailable:
		return busy
	case ErrUnknown:
		return inDoubt
	case ErrOutOfMemory, ErrIDExpired, ErrIDReused, ErrCrossSlot, ErrNoAuth, "EXECABORT", "NOSCRIPT":
		return rejected
	}
	// Any other ERR depends on the command or the data, so every attempt meets it.
	return stored
}

// movedTo returns the address in "MOVED <slot> <host>:<port>", where an IPv6 host has no brackets.
func (e Error) movedTo() string {
	address := string(e[strings.LastIndexByte(string(e), ' ')+1:])
	if colon := strings.LastIndexByte(address, ':'); colon >= 0 && address[0] != '[' {
		return net.JoinHostPort(address[:colon], address[colon+1:])
	}
	return address
}
