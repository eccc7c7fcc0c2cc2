package goredis

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
)

// A verdict is what an error says about the attempt that drew it. Only an answer says anything about earlier ones.
type verdict int

const (
	answer verdict = iota
	// These two may have run. Another attempt may learn the outcome of the first, but would fail like the second.
	lost
	broken
	// The others did not run. This one may fare better later.
	busy
	misdated
	tooLarge
	noScript
	refused
	// The client has no connection that it may use.
	barred
)

func (v verdict) leavesDoubt() bool { return v == lost || v == broken }
func (v verdict) isTransient() bool { return v == lost || v == busy }
func (v verdict) isFault() bool     { return v.leavesDoubt() || v == busy || v == barred }

func isReply(err error) bool {
	_, isReply := errors.AsType[redis.Error](err)
	return isReply
}

// A loginError is a reply to AUTH, which go-redis passes off as that of the command that needed the connection.
type loginError struct{ error }

func (e loginError) Unwrap() error { return e.error }

func verdictOf(err error) verdict {
	if err == nil {
		return answer
	}
	if errors.As(err, new(loginError)) {
		return barred
	}
	if reply, isReply := errors.AsType[redis.Error](err); isReply {
		return verdictOfReply(reply.Error())
	}
	failure, isOperation := errors.AsType[*net.OpError](err)
	_, isNetwork := errors.AsType[net.Error](err)
	switch {
	case errors.Is(err, errPassed):
		return refused
	case errors.Is(err, redis.ErrPoolExhausted), errors.Is(err, redis.ErrClosed):
		return barred
	case isOperation && failure.Op == "dial", errors.Is(err, redis.ErrPoolTimeout):
		return busy
	case isNetwork, errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return lost
	}
	return broken
}

// partlyApplied begins a gateway's reply to a command that it has split. The error of a part follows.
const partlyApplied = "UNKNOWN the command was applied to only some of its slots: "

func verdictOfReply(message string) verdict {
	if _, isMisdated := requestid.ParseRefusal(message); isMisdated {
		return misdated
	}
	if cause, isPartial := strings.CutPrefix(message, partlyApplied); isPartial && !verdictOfReply(cause).isTransient() {
		return broken
	}
	switch refusal := command.Error(message).Refusal(); {
	case refusal == command.InDoubt:
		return lost
	case refusal == command.Withheld, strings.HasPrefix(message, "ERR Protocol error: ") && strings.Contains(message, " exceeds the limit of "):
		return tooLarge
	case refusal != command.NotRefused, strings.HasPrefix(message, "ERR max number of clients"):
		return busy
	}
	switch code, _, _ := strings.Cut(message, " "); code {
	case "IDEXPIRED":
		return misdated
	case "NOSCRIPT":
		return noScript
	case "NOPERM", "EXECABORT":
		return refused
	case "NOAUTH", "WRONGPASS":
		return barred
	}
	return answer
}

// isTooLong reports whether a command was refused for the length of an argument or a value. That is an answer, since every attempt meets it.
func isTooLong(err error) bool { return isReply(err) && command.IsTooLong(command.Error(err.Error())) }

// asReply returns the error that go-redis makes of a reply in wire form.
func asReply(wire []byte) error {
	parsed := redis.NewCmd(context.Background())
	replay(wire, parsed)
	return parsed.Err()
}
