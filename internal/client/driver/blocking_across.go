package driver

import (
	"context"
	"errors"
	"math"
	"slices"

	turns "lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A pop can wait in one slot only, or two could each take an element. So a command whose keys span slots
// only peeks while it waits in each, and then pops from the one that has something.

// mostWatchedPops is how often a pop under its caller's ID is stopped by a change to its source, before it runs regardless.
const mostWatchedPops = 8

// A source is some keys that follow each other in a command and share a slot, with the command for them alone.
type source struct {
	keys []string
	args [][]byte
}

func (s *source) key() []byte { return []byte(s.keys[0]) }

func (b *blockingPop) sources() (sources []source) {
	if b.Spec.Is(command.MovesElement) {
		return []source{{[]string{string(b.Key)}, [][]byte{[]byte("BLPOP"), b.Key, []byte("0")}}}
	}
	const mostKeys = 64 // a node looks at only so many without running the command
	for first := 0; first < b.KeyCount(); first += len(sources[len(sources)-1].keys) {
		var keys []string
		var numbers []int
		for i := first; i < min(b.KeyCount(), first+mostKeys) && command.SameSlot(b.KeyAt(first), b.KeyAt(i)); i++ {
			keys, numbers = append(keys, string(b.KeyAt(i))), append(numbers, i)
		}
		sources = append(sources, source{keys, b.ArgsFor(numbers...)})
	}
	return sources
}

func (b *blockingPop) runAcrossSlots(ctx context.Context) (Reply, error) {
	sources := b.sources()
	if reply, isKnown, err := b.knownOutcome(ctx); isKnown {
		return reply, err
	}
	for conflicts := 0; ctx.Err() == nil; {
		from, err := b.firstStocked(ctx, sources)
		if err == nil && from == nil {
			conflicts = 0
			from, err = b.awaitStock(ctx, sources)
		}
		reply := b.nullReply()
		switch {
		case ctx.Err() != nil:
			continue
		case err != nil:
		case b.hasCallersID():
			if conflicts++; conflicts > mostWatchedPops {
				from = nil
			}
			if reply, err = b.popIfStocked(ctx, from); err == nil {
				return reply, nil
			}
		case from != nil:
			reply, err = b.popFrom(ctx, from)
		}
		switch {
		case errors.Is(err, errWatchFailed):
		case err != nil && (!mayPass(err) || errors.As(err, new(*UnknownError))):
			return nil, err
		case err == nil && !reply.IsNull(), b.isOver():
			return reply, err
		case err != nil:
			b.client.findPrimary(ctx, b.Key, err)
		}
	}
	return nil, ctx.Err()
}

func (b *blockingPop) nullReply() Reply {
	return resp.Render(nil, resp.AppendNullArray(nil), b.client.options.protocol())
}

// knownOutcome returns an outcome for which the command need not wait: a stored reply, or the error for a mistake.
func (b *blockingPop) knownOutcome(ctx context.Context) (reply Reply, isKnown bool, err error) {
	unguarded := *b.Command
	unguarded.HasVersion = false
	caller := b.client.atOnce()
	switch {
	case unguarded.ReplyIfAbsent() == nil:
	case b.hasCallersID():
		caller.watches = []Command{{"IFUNCHANGED", b.Key, int64(math.MaxInt64)}} // it never holds, so the ID is only looked up
	default:
		return nil, false, nil
	}
	reply, err = b.popAtomically(ctx, caller)
	return reply, !errors.Is(err, errWatchFailed), err
}

// firstStocked returns the first source that has a key, or nil.
func (b *blockingPop) firstStocked(ctx context.Context, sources []source) (*source, error) {
	var reads group
	stocked := make([]bool, len(sources))
	for i := range sources {
		b.client.Send(ctx, reads.add(func(reply Reply) error {
			count, err := reply.Int()
			stocked[i] = count > 0
			return err
		}), "EXISTS", sources[i].keys)
	}
	err := reads.wait()
	if i := slices.Index(stocked, true); i >= 0 && err == nil {
		return &sources[i], nil
	}
	return nil, err
}

// awaitStock returns a source that is likely to have something, or nil once the time is over.
func (b *blockingPop) awaitStock(ctx context.Context, sources []source) (*source, error) {
	type outcome struct {
		from *source
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(sources))
	for i := range sources {
		from := &sources[i]
		args := from.args
		if b.hasCallersID() { // with an ID, it is told only of an element that is there already
			args = append([][]byte{[]byte("ONCE"), b.id}, args...)
		}
		go func() {
			for {
				switch reply, err := b.round(ctx, turns.WaitToPeek, from.key(), args); {
				case err != nil || !reply.IsNull():
					outcomes <- outcome{from, err}
				case b.isOver() || ctx.Err() != nil:
					outcomes <- outcome{}
				default:
					continue
				}
				return
			}
		}()
	}
	first := <-outcomes
	return first.from, first.err
}

func (b *blockingPop) popFrom(ctx context.Context, from *source) (Reply, error) {
	if b.Spec.Is(command.MovesElement) || b.HasVersion {
		return b.popAtomically(ctx, b.client.atOnce())
	}
	ctx, stop := b.withGrace(ctx)
	defer stop()
	return b.client.atOnce().Do(ctx, from.args)
}

// popIfStocked keeps the caller's ID unused, and returns errWatchFailed, if the source may be empty. Without a source it just pops.
func (b *blockingPop) popIfStocked(ctx context.Context, from *source) (Reply, error) {
	if from == nil {
		return b.popAtomically(ctx, b.client.atOnce())
	}
	watching, err := b.client.atOnce().Watch(ctx, from.keys...)
	if err == nil {
		from, err = b.firstStocked(ctx, []source{*from})
	}
	switch {
	case err != nil:
		return nil, err
	case from != nil:
		return b.popAtomically(ctx, watching)
	}
	reply, _, err := b.knownOutcome(ctx) // the ID may have been used meanwhile, or have expired
	return reply, err
}

// popAtomically runs the whole command as a block across slots.
func (b *blockingPop) popAtomically(ctx context.Context, caller Caller) (Reply, error) {
	ctx, stop := b.withGrace(ctx)
	defer stop()
	replies, err := caller.Multi(ctx, Command{b.wrapped(b.RequestID, b.Args)})
	for _, reply := range replies.All() {
		if err = reply.Err(); err == nil {
			return reply, nil
		}
	}
	return nil, err
}
