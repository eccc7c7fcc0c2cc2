package driver

import (
	"cmp"
	"context"
	"errors"
	"math"

	turns "lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/proto/resp"
)

// A pop can wait in one slot only, or two could each take an element. So a command whose keys span slots
// only peeks while it waits in each, and then pops from the one that has something.

// errNothingYet says that a pop has taken nothing, and has left its caller's request ID unused.
var errNothingYet = errors.New("there is nothing to pop")

// errRoundBroke says that a node has not seen a round through, as in a failover, or that a referral has led to nothing.
// The keys must be looked at again, even if the time is over.
var errRoundBroke = errors.New("the wait was interrupted")

// A source is some keys that follow each other in a command and share a slot, with the command for them alone.
type source struct {
	keys []string
	args [][]byte
	// isWhole says that it stands for all the command's keys instead.
	isWhole bool
}

func (s *source) key() []byte { return []byte(s.keys[0]) }

func (b *blockingPop) sources() (sources []source) {
	if b.Spec.Is(command.MovesElement) {
		return []source{{keys: []string{string(b.Key)}, args: [][]byte{[]byte("BLPOP"), b.Key, []byte("0")}}}
	}
	const mostKeys = 64 // a node looks at only so many without running the command
	for first := 0; first < b.KeyCount(); first += len(sources[len(sources)-1].keys) {
		var keys []string
		var numbers []int
		for i := first; i < min(b.KeyCount(), first+mostKeys) && command.SameSlot(b.KeyAt(first), b.KeyAt(i)); i++ {
			keys, numbers = append(keys, string(b.KeyAt(i))), append(numbers, i)
		}
		sources = append(sources, source{keys: keys, args: b.ArgsFor(numbers...)})
	}
	return sources
}

func (b *blockingPop) runAcrossSlots(ctx context.Context) (Reply, error) {
	sources := b.sources()
	if !b.mayPeek() {
		return b.popAtomically(ctx, b.client.atOnce())
	}
	if reply, err := b.resumePart(ctx, sources); !errors.Is(err, errNothingYet) {
		return reply, err
	}
	for b.goesOn(ctx) {
		reply, err := b.popFirst(ctx, sources)
		if errors.Is(err, errNothingYet) && !b.isOver() {
			reply, err = b.popNext(ctx, sources)
		}
		foundNothing := errors.Is(err, errNothingYet)
		switch {
		case errors.Is(err, errRoundBroke):
		case !foundNothing && (err == nil || !mayPass(err) || errors.As(err, new(*UnknownError))):
			return reply, err
		case ctx.Err() != nil, foundNothing && !b.isOver():
		case foundNothing && b.hasCallersID():
			if reply, err := b.popAtomically(ctx, b.client.atOnce()); !errors.Is(err, errRoundBroke) {
				return reply, err
			}
		case foundNothing:
			return b.nullReply(), nil
		case b.isOver():
			return nil, err
		default:
			b.client.findPrimary(ctx, b.Key, err)
		}
	}
	return nil, ctx.Err()
}

// mayPeek is false for a pop with a mistake in it, and for a read whose reply must be stored.
func (b *blockingPop) mayPeek() bool {
	if b.Spec.Is(command.ReadsStreams) {
		return b.Changes()
	}
	unguarded := *b.Command
	unguarded.HasVersion = false
	return unguarded.ReplyIfAbsent() != nil
}

// popFirst pops from the first source that has something. It returns errNothingYet only if it has seen each of them empty.
func (b *blockingPop) popFirst(ctx context.Context, sources []source) (Reply, error) {
	stocked, err := b.stocked(ctx, sources)
	if err != nil {
		return nil, err
	}
	for _, from := range stocked {
		if from == nil {
			continue
		}
		if reply, err := b.popFrom(ctx, from); !errors.Is(err, errNothingYet) {
			return reply, err
		}
	}
	if !b.hasCallersID() {
		return nil, errNothingYet
	}
	// It may be another attempt under this ID that has emptied them. A watch that never holds only looks the ID up.
	caller := b.client.atOnce()
	caller.watches = []Command{{"IFUNCHANGED", b.Key, int64(math.MaxInt64)}}
	return b.popAtomically(ctx, caller)
}

// popNext waits for one round, and pops what that is told of.
func (b *blockingPop) popNext(ctx context.Context, sources []source) (Reply, error) {
	from, _, err := b.awaitAny(ctx, turns.WaitToPeek, sources)
	if err != nil {
		return nil, err
	}
	if requestid.IsKept(b.RequestID) { // it passes its referrals again, so that they last as long as what it now stores
		b.id = b.RequestID
	}
	// The same block may have filled an earlier key. In the same slot, it may not have been applied yet.
	var earlier []source
	for i := range sources {
		if &sources[i] == from && !b.Spec.Is(command.ReadsStreams) {
			earlier = sources[:i]
		}
	}
	stocked, err := b.stocked(ctx, earlier)
	if err != nil {
		return nil, err
	}
	for i := range earlier {
		if stocked[i] == nil && !command.SameSlot(earlier[i].key(), from.key()) {
			continue
		}
		if reply, err := b.popFrom(ctx, &earlier[i]); !errors.Is(err, errNothingYet) {
			return reply, err
		}
	}
	return b.popFrom(ctx, from)
}

func (b *blockingPop) nullReply() Reply {
	return resp.Render(nil, resp.AppendNullArray(nil), b.client.options.protocol())
}

// stocked returns the sources that have something, with nil for the others.
func (b *blockingPop) stocked(ctx context.Context, sources []source) ([]*source, error) {
	if b.Spec.Is(command.ReadsStreams) {
		return b.stockedStreams(ctx, sources)
	}
	var reads group
	stocked := make([]*source, len(sources))
	for i := range sources {
		b.client.Send(ctx, reads.add(func(reply Reply) error {
			count, err := reply.Int()
			if count > 0 {
				stocked[i] = &sources[i]
			}
			return err
		}), "EXISTS", sources[i].keys)
	}
	return stocked, reads.wait()
}

// awaitAny waits at every source. It returns the first to reply, or errNothingYet at the end of a round.
func (b *blockingPop) awaitAny(ctx context.Context, mode turns.WaitMode, sources []source) (*source, Reply, error) {
	type outcome struct {
		from  *source
		reply Reply
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(sources))
	for i := range sources {
		from := &sources[i]
		args := from.args
		if b.hasCallersID() { // with an ID, it is told along with the other attempts under that
			args = append([][]byte{[]byte("ONCE"), b.id}, args...)
		}
		go func() {
			reply, err := b.round(ctx, mode, from.key(), args)
			if err == nil && reply.IsNull() {
				err = errNothingYet
			}
			outcomes <- outcome{from, reply, err}
		}()
	}
	first := <-outcomes
	if mayPass(first.err) {
		if !b.isOver() {
			b.client.findPrimary(ctx, first.from.key(), first.err)
		}
		return nil, nil, errRoundBroke
	}
	return first.from, first.reply, first.err
}

func (b *blockingPop) popFrom(ctx context.Context, from *source) (reply Reply, err error) {
	caller := b.client.atOnce()
	switch needsBlock := b.Spec.Is(command.MovesElement) || b.HasVersion || from.isWhole; {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case needsBlock || b.hasCallersID():
		if caller.popsAgain = true; !needsBlock {
			caller.referral = b.referralTo(from)
		}
		reply, err = b.popAtomically(ctx, caller)
		if errors.Is(err, errNothingYet) && b.Spec.Is(command.ReadsStreams) {
			err = cmp.Or(b.joinGroups(ctx), err)
		}
		return reply, err
	}
	ctx, stop := b.withGrace(ctx)
	defer stop()
	if reply, err = caller.ForPop(b.pop).Do(ctx, from.args); err == nil && reply.IsNull() {
		return nil, errNothingYet
	}
	return reply, b.namingSource(from, err)
}

// popAtomically runs the whole command as a block across slots.
func (b *blockingPop) popAtomically(ctx context.Context, caller Caller) (Reply, error) {
	ctx, stop := b.withGrace(ctx)
	defer stop()
	replies, err := caller.Multi(ctx, Command{b.wrapped(b.id, b.Args)})
	if errors.Is(err, errWatchFailed) {
		return nil, errNothingYet
	}
	if err != nil {
		return b.followReferral(ctx, err)
	}
	for _, reply := range replies.All() {
		if err = reply.Err(); err == nil {
			return reply, nil
		}
	}
	return nil, err
}
