package driver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	turns "lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// readStreams runs an XREAD that waits or spans slots. It takes nothing, so any round can be repeated or dropped.
func (b *blockingPop) readStreams(ctx context.Context) (Reply, error) {
	for b.goesOn(ctx) {
		switch reply, err := b.readRound(ctx); {
		case err == nil:
			return reply, nil
		case errors.Is(err, errRoundBroke):
		case errors.Is(err, errNothingYet):
			if b.isOver() {
				return b.nullReply(), nil
			}
		case !mayPass(err) || b.isOver():
			return nil, err
		default:
			b.client.findPrimary(ctx, b.Key, err)
		}
	}
	return nil, ctx.Err()
}

func (b *blockingPop) readRound(ctx context.Context) (Reply, error) {
	if reply, err := b.pin(ctx); !errors.Is(err, errNothingYet) {
		return reply, err
	}
	sources := b.sources()
	sources[0].args = b.wrapped(nil, sources[0].args)
	if len(sources) > 1 || b.isOver() || b.leaveStream != nil {
		if reply, err := b.readEach(ctx, sources); !errors.Is(err, errNothingYet) || b.isOver() {
			return reply, err
		}
	}
	_, reply, err := b.awaitAny(ctx, turns.WaitOneRound, sources)
	if err == nil && reply.item().Kind == resp.Status {
		return nil, errNothingYet
	}
	return reply, err
}

// pin replaces each $ with its stream's newest ID, so that no entry is missed between two rounds. It returns errNothingYet if that is all.
func (b *blockingPop) pin(ctx context.Context) (Reply, error) {
	if !slices.ContainsFunc(b.StreamIDs(), command.IsFromNow) {
		return nil, errNothingYet
	}
	var reads group
	unpinned, pinned := *b, b.Clone()
	for i, id := range b.StreamIDs() {
		if !command.IsFromNow(id) {
			continue
		}
		b.client.Send(ctx, reads.add(func(reply Reply) (err error) {
			if pinned.StreamIDs()[i] = []byte("0"); reply.Len() > 0 {
				pinned.StreamIDs()[i], err = firstOf(firstOf(reply)).Clone().Bytes()
			}
			return err
		}), "XREVRANGE", b.KeyAt(i), "+", "-", "COUNT", 1)
	}
	if err := reads.wait(); err != nil {
		return nil, err
	}
	reply, err := unpinned.readOvertaking(ctx)
	if errors.Is(err, errNothingYet) {
		b.Command = pinned
	}
	return reply, err
}

// ReadOvertaking is readOvertaking for a gateway's client, which pins an XREAD by itself. Without such entries it returns a null.
func (c Caller) ReadOvertaking(ctx context.Context, cmd *command.Command, began time.Time) (Reply, error) {
	b := &blockingPop{client: c.client, Command: cmd, began: began.Sub(processStart), waiting: context.Background()}
	reply, err := b.pin(ctx) // which finds the primaries
	if errors.Is(err, errNothingYet) {
		return b.nullReply(), nil
	}
	return reply, err
}

// readOvertaking returns the entries that were added after the wait began, and perhaps before its $ was pinned.
// The primary finds them by the age of the round.
func (b *blockingPop) readOvertaking(ctx context.Context) (Reply, error) {
	b.deadline = now()
	for _, from := range b.sources() {
		switch reply, err := b.round(ctx, turns.WaitOneRound, from.key(), from.args); {
		case mayPass(err), errors.Is(err, Error(command.ErrReadTooLate)):
			return nil, err
		case err == nil && reply.Len() > 0 && !b.HasVersion:
			return reply, nil
		}
	}
	return nil, errNothingYet
}

func firstOf(aggregate Reply) (first Reply) {
	for _, first = range aggregate.All() {
		break
	}
	return first
}

// readEach reads the sources side by side, without waiting, and joins what they have.
func (b *blockingPop) readEach(ctx context.Context, sources []source) (Reply, error) {
	var reads group
	replies := make([]Reply, len(sources))
	for i := range sources {
		b.client.atOnce().Send(ctx, reads.add(func(reply Reply) error {
			replies[i] = reply.Clone()
			return nil
		}), sources[i].args)
	}
	if err := reads.wait(); err != nil {
		return nil, err
	}
	var streams []byte
	count, protocol := 0, b.client.options.protocol()
	for _, reply := range slices.DeleteFunc(replies, Reply.IsNull) {
		streams, count = append(streams, reply[reply.item().Size:]...), count+reply.Len()
	}
	if count == 0 {
		return nil, errNothingYet
	}
	if protocol == resp.RESP3 {
		count /= 2 // a map's keys have been counted too
	}
	return append(resp.Render(nil, resp.AppendNamedList(nil, count), protocol), streams...), nil
}

// stockedStreams peeks at each source of an XREADGROUP. If several may have entries or an error, they must be
// read as one, or an error from one would hide what another has delivered.
func (b *blockingPop) stockedStreams(ctx context.Context, sources []source) ([]*source, error) {
	glance := *b
	glance.deadline = now()
	stocked, errs := make([]*source, len(sources)), make([]error, len(sources))
	var peeks sync.WaitGroup
	for i := range sources {
		peeks.Go(func() {
			reply, err := glance.round(ctx, turns.WaitToPeek, sources[i].key(), sources[i].args)
			if err != nil && !mayPass(err) {
				errs[i] = err
			} else if err != nil || !reply.IsNull() { // the command itself can wait out a failover
				stocked[i] = &sources[i]
			}
		})
	}
	peeks.Wait()
	if stocked = slices.DeleteFunc(stocked, func(s *source) bool { return s == nil }); len(stocked) > 1 {
		stocked = []*source{{isWhole: true}}
	}
	return stocked, cmp.Or(errs...)
}

// joinGroups creates the consumer, which a block that has found nothing has not. Until then no peek would wait.
func (b *blockingPop) joinGroups(ctx context.Context) error {
	var writes group
	read := b.StreamRead()
	for key := range b.Keys() {
		b.client.Send(ctx, writes.add(nil), "XGROUP", "CREATECONSUMER", key, read.Group, read.Consumer)
	}
	return writes.wait()
}
