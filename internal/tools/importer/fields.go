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

// A fieldLife is when one of the source's fields expires.
type fieldLife struct {
	deadline int64
	// ending says that it has gone, or is about to, by the source's own clock.
	ending bool
}

// fieldLives must be asked after the fields' values, which may be in the same pipeline. One that expires in between is then absent.
func (k *sourceKey) fieldLives(ctx context.Context, pipe redis.Pipeliner, fields []string) ([]fieldLife, error) {
	deadlines := &k.source.deadlines
	asked, left, at := deadlines.now(), pipe.HPTTL(ctx, k.name, fields...), pipe.HPExpireTime(ctx, k.name, fields...)
	if _, err := pipe.Exec(ctx); err != nil {
		return nil, sourceError(err)
	}
	if len(left.Val()) != len(fields) || len(at.Val()) != len(fields) {
		return nil, errVanished
	}
	during, lives := deadlines.since(asked), make([]fieldLife, len(fields))
	for i, left := range left.Val() {
		deadline := deadlines.convert(left, at.Val()[i], during)
		lives[i] = fieldLife{deadline, deadline == absentExpiry || deadline != never && left <= expirySlack.Milliseconds()}
	}
	return lives, nil
}

// fieldExpiries returns the commands that give a piece of the key, under a name in Tallow, its expiries, and delete what has expired since it was read.
func (k *sourceKey) fieldExpiries(ctx context.Context, name string, piece []string) (commands []client.Command, err error) {
	if !k.fieldsMayExpire() {
		return nil, nil
	}
	fields := fieldsOf(piece)
	lives, err := k.fieldLives(ctx, k.source.Pipeline(), fields)
	for i, life := range lives {
		switch life.deadline {
		case never:
		case absentExpiry:
			commands = append(commands, client.Command{"HDEL", name, fields[i]})
		default:
			commands = append(commands, client.Command{"HPEXPIREAT", name, life.deadline, "FIELDS", 1, fields[i]})
		}
	}
	return commands, err
}

// lacksFieldExpiries reports whether none of the fields of a hash in Tallow expires.
func (im *importer) lacksFieldExpiries(ctx context.Context, name string) (bool, error) {
	reply, err := im.do(ctx, client.Command{"HEXPIRIES", name})
	if errors.Is(err, client.ErrWrongType) || isTooLong(err) {
		return false, nil
	}
	return err == nil && reply.Len() == 0, err
}

// hasFields is hasElements for a hash whose length may change by itself. It walks both sides.
func (im *importer) hasFields(ctx context.Context, key *sourceKey, name string) (bool, error) {
	key.emptyAt = absentExpiry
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
	pipe := im.source.Pipeline()
	wanted := pipe.HMGet(ctx, key.name, fields...)
	lives, err := key.fieldLives(ctx, pipe, fields)
	if err != nil {
		return false, err
	}
	heldUntil, _ := numbers(replies[1], nil)
	for i, value := range replies[0].All() {
		want, exists := wanted.Val()[i].(string)
		deadlines, held := &im.source.deadlines, deadlineOf(heldUntil[i])
		key.emptyAt = later(key.emptyAt, lives[i].deadline)
		isGone := lives[i].ending && deadlines.isDueInTallow(held)
		if isSame := exists && key.kind.matches(value, want) && deadlines.same(held, lives[i].deadline); !isSame && !isGone {
			return false, nil
		}
	}
	return true, nil
}
