package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
)

// A pipeline alternates between pushing the next number on a new list and reading its length.
const pipelineDepth = 32

type pipelineReply struct {
	length int64
	err    error
}

func pipelineOn(key string) (commands []client.Command) {
	for number := range pipelineDepth {
		commands = append(commands, client.Command{"RPUSH", key, number}, client.Command{"LLEN", key})
	}
	return commands
}

func (r *rig) orderWitnesses() []witness {
	witnesses := []witness{r.orderWitness("the Go client", func(ctx context.Context, key string) (replies []pipelineReply) {
		for _, result := range r.client.Pipeline(ctx, pipelineOn(key)...) {
			length, _ := result.Reply.Int()
			replies = append(replies, pipelineReply{length, result.Err})
		}
		return replies
	})}
	for _, w := range r.ways() {
		witnesses = append(witnesses, r.orderWitness(w.name, func(ctx context.Context, key string) (replies []pipelineReply) {
			pipeline := w.reach(key).Pipeline()
			for _, command := range pipelineOn(key) {
				_ = pipeline.Process(ctx, redis.NewIntCmd(ctx, command...)) // this only queues it
			}
			sent, _ := pipeline.Exec(ctx) // each command has its own error
			for _, command := range sent {
				replies = append(replies, pipelineReply{command.(*redis.IntCmd).Val(), command.Err()})
			}
			return replies
		}))
	}
	return witnesses
}

func (r *rig) orderWitness(via string, run func(ctx context.Context, key string) []pipelineReply) witness {
	lists := 0
	return witness{"pipeline order through " + via, func(ctx context.Context) error {
		lists++
		key := r.tagged(fmt.Sprint("order:", via, lists))
		replies := run(ctx, key)
		list, err := r.client.LRange(ctx, key, 0, -1)
		if err != nil {
			return err
		}
		return checkOrder(replies, list)
	}}
}

// checkOrder requires that the answered commands ran in the order sent, and that no push ran twice or after its refusal.
func checkOrder(replies []pipelineReply, list []string) (unanswered error) {
	if len(slices.Compact(slices.Sorted(slices.Values(list)))) != len(list) {
		return breached("a push ran twice: %v gave %v", replies, list)
	}
	var reached int64
	for i, reply := range replies {
		push, length := i%2 == 0, int64(slices.Index(list, strconv.Itoa(i/2))+1)
		switch {
		case push && refused(reply.err) && length > 0:
			return breached("refused command %d ran: %v gave %v", i, replies, list)
		case reply.err != nil:
			unanswered = reply.err
		case reply.length < reached, push && (reply.length == reached || reply.length != length):
			return breached("command %d is lost or out of order: %v gave %v", i, replies, list)
		default:
			reached = reply.length
		}
	}
	return unanswered
}

// watchWitnesses compete to raise one counter under WATCH, so no two may win the same number.
func (r *rig) watchWitnesses() []witness {
	key := r.tagged("watched")
	r.expect("+OK", "SET", key, 0)
	var winners sync.Map
	compete := func(via string, raise func(ctx context.Context) (int64, error)) witness {
		return witness{"WATCH through " + via, func(ctx context.Context) error {
			number, err := raise(ctx)
			if err != nil {
				return err
			}
			if other, taken := winners.LoadOrStore(number, via); taken {
				return breached("%d was also won through %s", number, other)
			}
			return nil
		}}
	}
	witnesses := []witness{compete("the Go client", func(ctx context.Context) (int64, error) {
		watching, err := r.client.Watch(ctx, key)
		if err != nil {
			return 0, err
		}
		reply, getErr := r.client.Do(ctx, "GET", key)
		number, err := reply.Int()
		if err = errors.Join(getErr, err); err == nil {
			_, err = watching.Multi(ctx, client.Command{"SET", key, number + 1})
		}
		return number, err
	})}
	for _, w := range r.ways() {
		witnesses = append(witnesses, compete(w.name, func(ctx context.Context) (number int64, err error) {
			err = w.reach(key).Watch(ctx, func(watching *redis.Tx) (err error) {
				if number, err = watching.Get(ctx, key).Int64(); err == nil {
					_, err = watching.TxPipelined(ctx, func(block redis.Pipeliner) error { return block.Set(ctx, key, number+1, 0).Err() })
				}
				return err
			}, key)
			return number, err
		}))
	}
	return witnesses
}
