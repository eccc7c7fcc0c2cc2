package goredis

import (
	"context"
	"errors"
	"strings"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/keyspace"
	"lanternfall.example/tallow/internal/proto/resp"
)

// walk runs SCAN and its kin partition by partition, so that a move can't hide one. It reports whether cmd is such a command.
func (a *adapter) walk(ctx context.Context, cmd redis.Cmder) bool {
	parsed, err := parse(cmd.Args())
	if err != nil || !parsed.Spec.Is(command.PerPartition) {
		return false
	}
	all, err := a.partitions(ctx)
	var reply []byte
	if err == nil {
		reply, err = keyspace.NewRequest(&parsed).Run(ctx, all)
	}
	if partial, isPartial := errors.AsType[keyspace.PartialError](err); isPartial {
		if err = partial.Cause; !errors.As(err, new(*UnknownError)) {
			err = &UnknownError{Cause: err}
		}
	}
	if mistake, isMistake := errors.AsType[command.Error](err); isMistake { // such as a bad cursor
		err = asReply(resp.Render(nil, resp.AppendError(nil, mistake.Error()), resp.RESP2))
	}
	if cmd.SetErr(err); err == nil {
		replay(resp.Render(nil, reply, resp.RESP2), cmd)
	}
	return true
}

func parse(args []any) (command.Command, error) {
	var words [][]byte
	for _, arg := range args {
		words = append(words, []byte(text(arg)))
	}
	return command.Parse(words)
}

func isInvalid(args []any) bool {
	_, err := parse(args)
	return err != nil
}

func isFlush(name string) bool { return strings.HasPrefix(strings.ToLower(name), "flush") }

func (a *adapter) partitions(ctx context.Context) (all keyspace.Partitions, err error) {
	count, err := a.partitionCount(ctx)
	all.IDs = make([]clustermap.PartitionID, count)
	for id := range all.IDs {
		all.IDs[id] = clustermap.PartitionID(id)
	}
	all.Ask = func(ctx context.Context, ids []clustermap.PartitionID, words ...string) ([]resp.Value, error) {
		requests := make([]*request, len(ids))
		for i, id := range ids {
			args := []any{"TALLOW", "PARTITION", int(id)}
			for _, word := range words {
				args = append(args, word)
			}
			slot, _ := id.Slots(count)
			requests[i] = newOwn(ctx, args...)
			requests[i].slots = []clustermap.Slot{slot}
			requests[i].writes, requests[i].takesNoID = isFlush(words[0]), true
		}
		return a.ask(ctx, requests...)
	}
	return all, err
}

// partitionCount asks once, since the count never changes.
func (a *adapter) partitionCount(ctx context.Context) (int, error) {
	if count := a.partitionTotal.Load(); count > 0 {
		return int(count), nil
	}
	reply, err := a.askAny(ctx, "TALLOW", "ROUTES", 0)
	if err != nil {
		return 0, err
	}
	routes, err := new(clustermap.Routes).Apply([]byte(reply.Text()))
	if err != nil {
		return 0, err
	}
	a.partitionTotal.Store(int64(len(routes.Partitions)))
	return len(routes.Partitions), nil
}

// askAny sends a command of the adapter's own to any server.
func (a *adapter) askAny(ctx context.Context, args ...any) (resp.Value, error) {
	replies, err := a.ask(ctx, newOwn(ctx, args...))
	if err != nil {
		return resp.Value{}, err
	}
	return replies[0], nil
}

// ask settles requests whose results are raw, and returns their replies.
func (a *adapter) ask(ctx context.Context, requests ...*request) (replies []resp.Value, err error) {
	a.settle(ctx, requests)
	replies = make([]resp.Value, len(requests))
	for i, r := range requests {
		raw, err := r.result.(*redis.RawCmd).Result()
		if err == nil {
			replies[i], err = resp.ParseValue(raw)
		}
		if err != nil {
			return nil, err
		}
	}
	return replies, nil
}
