package client

import (
	"context"
	"reflect"
	"strings"
)

// A Hook is told when a call begins, for tracing and metrics. The function that it returns gets the call's
// error, or nil, after all retries and before the caller does. Both must be safe for concurrent use, and must not block.
type Hook func(ctx context.Context, call Call) (ended func(error))

// A Call describes what a Client was asked to do. It holds no keys or values, so it is safe to export.
type Call struct {
	// Name is a command's name in capitals, MULTI for a block, or PIPELINE.
	Name string
	// Commands is how many commands a block or pipeline has, and otherwise 1.
	Commands int
}

// A span ends a call's trace. It is nil without a hook.
type span func(error)

func (h Hook) begin(ctx context.Context, name string, commands int) span {
	if h == nil {
		return nil
	}
	return h(ctx, Call{name, commands})
}

func (h Hook) beginCommand(ctx context.Context, args []any) span {
	if h == nil {
		return nil
	}
	return h.begin(ctx, strings.ToUpper(firstWord(args)), 1)
}

// firstWord returns a copy, or every caller's arguments would escape to the heap.
func firstWord(args []any) string {
	for _, arg := range args {
		switch typed := arg.(type) {
		case []byte:
			return string(typed)
		case [][]byte:
			if len(typed) > 0 {
				return string(typed[0])
			}
		case []string:
			if len(typed) > 0 {
				return strings.Clone(typed[0])
			}
		default:
			if value := reflect.ValueOf(arg); value.Kind() == reflect.String {
				return strings.Clone(value.String())
			}
			return ""
		}
	}
	return ""
}

// end returns its argument.
func (s span) end(err error) error {
	if s == nil {
		return err
	}
	if _, isLong := err.(*LongReply); isLong { //nolint:errorlint // A long reply is never wrapped.
		s(nil)
	} else {
		s(err)
	}
	return err
}

func (s span) endWith(reply Reply, err error) (Reply, error) { return reply, s.end(err) }

func (s span) endBefore(done Callback) Callback {
	if s == nil {
		return done
	}
	return func(reply Reply, err error) { done(s.endWith(reply, err)) }
}
