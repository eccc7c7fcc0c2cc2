package client

import (
	"context"
	"errors"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/proto/command"
)

// A Script is a Lua script, which needs no loading. It is safe for concurrent use.
type Script struct{ source, digest []byte }

// NewScript returns the script with some text.
func NewScript(source string) *Script {
	digest := command.DigestOf([]byte(source))
	return &Script{[]byte(source), digest[:]}
}

// Command returns a run of the script for Send, Multi or Pipeline. It carries the text, so it keeps its place among other commands.
func (s *Script) Command(keys []string, args ...any) Command {
	return scriptCommand("EVAL", s.source, keys, args)
}

func scriptCommand(name string, script []byte, keys []string, args []any) Command {
	return append(append(make(Command, 0, 4+len(args)), name, script, len(keys), keys), args...)
}

// Eval runs a script atomically, and at most once like any write. It sends the text only if the node lacks it.
// The script may use any key in the slot of those that it is given.
func (c Caller) Eval(ctx context.Context, script *Script, keys []string, args ...any) (Reply, error) {
	reply, err := c.Do(ctx, scriptCommand("EVALSHA", script.digest, keys, args)...)
	if doubt, ok := errors.AsType[*UnknownError](err); ok && doubt.RequestID != "" && errors.Is(doubt.Cause, errNoScript) {
		// An earlier attempt may have run on another primary, so only its ID can tell.
		if reply, err = c.Once(doubt.RequestID).Do(ctx, script.Command(keys, args...)...); !driver.IsAnswer(err) {
			return nil, &UnknownError{RequestID: doubt.RequestID, Cause: err}
		}
	} else if errors.Is(err, errNoScript) {
		return c.Do(ctx, script.Command(keys, args...)...)
	}
	return reply, err
}

// EvalReadOnly is Eval for a script that only reads, which costs no write to the log.
func (c Caller) EvalReadOnly(ctx context.Context, script *Script, keys []string, args ...any) (Reply, error) {
	reply, err := c.Do(ctx, scriptCommand("EVALSHA_RO", script.digest, keys, args)...)
	if errors.Is(err, errNoScript) {
		return c.Do(ctx, scriptCommand("EVAL_RO", script.source, keys, args)...)
	}
	return reply, err
}

const errNoScript Error = "NOSCRIPT"
