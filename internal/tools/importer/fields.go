package importer

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/redis/go-redis/v9"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/data/values"
)

// No read of a hash shows the expiries of its fields, so they are asked for apart, where there may be any.

func (k *sourceKey) fieldsMayExpire() bool {
	return k.kind.Type == values.TypeHash && k.source.fieldsExpire
}

func fieldsOf(pairs []string) (fields []string) {
	for pair := range slices.Chunk(pairs, 2) {
		fields = append(fields, pair[0])
	}
	return fields
}

func askFieldExpiries(name string, fields []string) client.Command {
	return client.Command{"HPEXPIRETIME", name, "FIELDS", len(fields), fields}
}

func numbers(reply client.Reply, err error) ([]int64, error) {
	var all []int64
	if err != nil {
		return nil, err
	}
	for _, element := range reply.All() {
		value, _ := element.Int()
		all = append(all, value)
	}
	return all, nil
}

// fieldExpiries returns the commands that give a piece of the key, under a name in Tallow, its expiries.
func (k *sourceKey) fieldExpiries(ctx context.Context, name string, piece []string) (commands []client.Command, err error) {
	if !k.fieldsMayExpire() {
		return nil, nil
	}
	fields := fieldsOf(piece)
	expiries, err := k.source.HPExpireTime(ctx, k.name, fields...).Result()
	for i, at := range expiries {
		if at > 0 {
			commands = append(commands, client.Command{"HPEXPIREAT", name, at, "FIELDS", 1, fields[i]})
		}
	}
	return commands, sourceError(err)
}

// hasFields is hasElements for a hash whose length may change by itself. It walks both sides.
func (im *importer) hasFields(ctx context.Context, key *sourceKey, name string) (bool, error) {
	for piece, err := range key.pieces(ctx) {
		if err != nil {
			return false, err
		}
		if same, err := im.compareFields(ctx, key, name, fieldsOf(piece)); err != nil || !same {
			return false, err
		}
		im.elements.Add(int64(len(piece) / 2))
	}
	for cursor := "0"; ; {
		reply, err := im.do(ctx, client.Command{"HSCAN", name, cursor, "COUNT", maxPageElements})
		if err != nil {
			return false, err
		}
		page, err := reply.Strings()
		if err != nil {
			return false, err
		}
		same, err := im.compareFields(ctx, key, name, fieldsOf(page[1:]))
		if cursor = page[0]; err != nil || !same || cursor == "0" {
			return same, err
		}
	}
}

// compareFields takes a field that is expiring for one that has gone.
func (im *importer) compareFields(ctx context.Context, key *sourceKey, name string, fields []string) (bool, error) {
	if len(fields) == 0 {
		return true, nil
	}
	questions := []client.Command{{"HMGET", name, fields}, askFieldExpiries(name, fields)}
	if name != key.name { // it is a draft
		questions = append(questions, keepAlive(name))
	}
	replies, err := im.block(ctx, questions...)
	if err := cmp.Or(err, firstError(replies)); errors.Is(err, client.ErrWrongType) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	var wanted *redis.SliceCmd
	var wantedUntil *redis.IntSliceCmd
	if _, err := im.source.Pipelined(ctx, func(pipe redis.Pipeliner) error {
		wanted, wantedUntil = pipe.HMGet(ctx, key.name, fields...), pipe.HPExpireTime(ctx, key.name, fields...)
		return nil
	}); err != nil {
		return false, sourceError(err)
	}
	heldUntil, _ := numbers(replies[1], nil)
	for i, value := range replies[0].All() {
		want, _ := wanted.Val()[i].(string)
		deadlines, until := &im.source.deadlines, wantedUntil.Val()[i]
		isGone := deadlines.isDue(until, 0) && (deadlines.isDue(heldUntil[i], 0) || deadlines.following && deadlines.isDue(heldUntil[i], heldFor))
		if isSame := key.kind.matches(value, want) && deadlines.same(heldUntil[i], until); !isSame && !isGone {
			return false, nil
		}
	}
	return true, nil
}
