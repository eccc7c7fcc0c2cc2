package goredis

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A pin stands for a $ of an XREAD that waits. A repeat of that would skip the entries that came
// meanwhile, so it is first replaced with the ID of its stream's newest entry.
type pin struct {
	fromEnd int
	key     any
	asked   *redis.RawCmd
}

func pinsOf(args, keys []any) (pins []pin) {
	for i, key := range keys {
		if fromEnd := len(keys) - i; strings.EqualFold(text(args[0]), "xread") && text(args[len(args)-fromEnd]) == "$" {
			pins = append(pins, pin{fromEnd: fromEnd, key: key})
		}
	}
	return pins
}

func (r *request) appendPins(ctx context.Context, wire []redis.Cmder) []redis.Cmder {
	if r.began.IsZero() {
		r.began = time.Now()
	}
	for i := range r.pins {
		asked := redis.NewRawCmd(ctx, "XREVRANGE", r.pins[i].key, "+", "-", "COUNT", 1)
		r.pins[i].asked, wire = asked, append(wire, attempt{asked, asked.Args()})
	}
	return wire
}

// pinsFailure returns only a fault. Any other error leaves its $ for the XREAD itself to judge.
func (r *request) pinsFailure() error {
	for _, pin := range r.pins {
		if err := errorOf(pin.asked); verdictOf(err).isFault() {
			return err
		}
	}
	return nil
}

func (r *request) takePins() {
	args := slices.Clone(r.commands[0])
	for _, pin := range r.pins {
		switch newest, err := resp.ParseValue(pin.asked.Val()); {
		case err != nil || errorOf(pin.asked) != nil:
		case len(newest.Elements) > 0 && len(newest.Elements[0].Elements) > 0:
			args[len(args)-pin.fromEnd] = newest.Elements[0].Elements[0].Text()
		default:
			args[len(args)-pin.fromEnd] = "0"
		}
	}
	if time.Since(r.began) >= slowPin {
		r.unpinned = r.commands[0]
	}
	r.commands[0], r.pins = args, nil
}

// slowPin is how long pins may take. After that they may be a new primary's, and lie behind
// entries that it has taken since the call began. Only it knows those, by the call's age.
const slowPin = 10 * time.Millisecond

func (r *request) askForOvertaking(ctx context.Context) *redis.RawCmd {
	return redis.NewRawCmd(ctx, slices.Concat([]any{"TALLOW", "PARK", "POP", time.Since(r.began).Microseconds(), 0}, r.unpinned)...)
}

// takeOvertaking takes a reply that is no fault. Unless that has entries, or says that nobody knows them, the pinned read follows.
func (r *request) takeOvertaking(err error) {
	switch r.unpinned = nil; {
	case err == nil && !isNull(r.rawReply()) && !bytes.HasPrefix(r.rawReply(), []byte("+")):
		r.answer(nil)
	case err != nil && err.Error() == command.ErrReadTooLate.Error():
		r.giveUp(err)
	}
}
