package driver

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A request of one slot goes straight to its primary. But an earlier attempt under its ID may have spanned slots, if only by a watch,
// and have left a referral there, which only a coordinator can follow. The primary says so, and the request is then handed to one.
// By then later requests of its stream may have run. If so it only looks for a stored reply, and otherwise keeps its refusal.

// A Holder is a Receiver that can keep a stream's later requests back until it has been called.
type Holder interface {
	// HoldLater calls then, on any goroutine. IsLast says that no later request has been sent, or will be meanwhile.
	HoldLater(then func(isLast bool))
}

func (r *request) mayBeReferred() bool {
	return r.coordinator != nil && r.err == error(Error(command.ErrIDUsedAcrossSlots)) //nolint:errorlint // One in doubt must stay so.
}

// followReferral delivers the request, once a coordinator has had it.
func (r *request) followReferral() {
	caller, call := Caller{client: r.coordinator}, callIn(bytes.Clone(r.wire))
	if r.coordinator = nil; call == nil {
		r.deliver()
		return
	}
	start := func(mayRun bool) {
		if mayRun = mayRun && !slices.ContainsFunc(call.Commands, lacksItsScript); !mayRun {
			key, _ := call.FirstKey()
			call.Watches = []command.Watch{{Key: key, Token: math.MaxInt64}} // which never holds
		}
		if r.guarded || !mayRun {
			caller.watches = []Command{nil} // so that a failed one is an error
		}
		caller.ForwardAcross(r.ctx, Callback(func(reply Reply, err error) {
			if mayRun || !errors.Is(err, errWatchFailed) {
				r.reply, r.err = reply, err
			}
			r.deliver()
		}), call, nil)
	}
	if holder, holds := r.done.(Holder); holds {
		holder.HoldLater(start)
	} else {
		start(r.stream == noStream)
	}
}

// lacksItsScript reports whether a command has only the name of one. A node looks that up for a command, and not for a step.
func lacksItsScript(cmd command.Command) bool {
	return cmd.Spec.Is(command.NamesScript) || cmd.Spec.CallsFunction()
}

// callIn returns the command or block that a request has sent, or nil if a coordinator can't run it.
func callIn(wire []byte) *command.Call {
	var block command.Block
	var payload []byte
	for isBlock := false; payload == nil; {
		args, size, _ := new(resp.Parser).Parse(wire, nil, &resp.DefaultLimits) // the client has encoded it
		cmd, err := command.Parse(args)
		switch wire = wire[size:]; {
		case err != nil || cmd.IDWatch != 0 || !isBlock && cmd.Spec.Is(command.Blocks|command.FeedsCopies):
			return nil
		case cmd.Spec.Is(command.RunsBlock):
			payload = block.AppendPayload(nil)
		case cmd.Spec.Is(command.NeverQueued): // MULTI
			isBlock = true
		case !isBlock:
			payload = cmd.AppendPayload(nil)
		case block.Add(cmd) != nil:
			return nil
		}
	}
	call := new(command.Call)
	if call.Decode(payload) != nil {
		return nil
	}
	return call
}
