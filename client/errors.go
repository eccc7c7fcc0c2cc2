package client

import "lanternfall.example/tallow/internal/client/driver"

// Error is an error reply, or the client's own verdict in the same form. It is a string whose first
// word is its code, such as WRONGTYPE. The method Code returns that, and errors.Is compares codes:
//
//	if errors.Is(err, client.ErrConflict) { ... }
type Error = driver.Error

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
	// ErrCrossSlot means that the keys of a command do not share a slot.
	ErrCrossSlot Error = "CROSSSLOT"
	// ErrOutOfMemory means that the node has no room for the write.
	ErrOutOfMemory Error = "OOM"
	// ErrNoAuth means that the cluster wants a password.
	ErrNoAuth Error = "NOAUTH"
	// ErrNoPermission means that the user may not run the command, or use one of its keys or channels.
	ErrNoPermission Error = "NOPERM"
	// ErrWrongPassword means that the cluster refused Options.Password.
	ErrWrongPassword Error = "WRONGPASS"
)

var (
	// ErrNull is what typed helpers and Reply's conversions return for an absent key, field or member.
	ErrNull = driver.ErrNull
	// ErrClosed is returned once Close has been called.
	ErrClosed = driver.ErrClosed
)

// An *UnknownError is the error of a write that may or may not take effect. It matches ErrUnknown,
// and its cause unless that is an Error. It is a struct with two fields:
//
//   - RequestID is the write's ID, if it had one. Repeat the call under Once(RequestID) to learn the outcome.
//     ErrIDReused then means that the client has withdrawn the write, which never ran.
//   - Cause is why the client stopped trying.
type UnknownError = driver.UnknownError
