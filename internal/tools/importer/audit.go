package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/internal/data/values"
)

// An audit compares every key while the source is being written to, so that the cutover need not.
//
// Each round reads some pages, and then the source's offset. The shard applies commands up to just that
// offset, and then Tallow must have the same elements, lengths and expiries. A key that those commands
// name may have changed after it was read. It gets a round of its own, which is one block at the source.
type audit struct {
	*shard
	// process is the one to which the cursors belong.
	process serverInfo
	// The keys in hand lie between the cursors done and cursor.
	done, cursor uint64
	scanned      bool
	// together holds the keys that share the next round, and alone those that get their own, the last first.
	together, alone []*sourceKey
	// expiries has the round's questions about hashes' fields.
	expiries map[*sourceKey]fieldQuestion
}

type fieldQuestion struct {
	fields []string
	answer *redis.IntSliceCmd
}

// errDiffers is the end of an import: something was replayed wrongly, or a client writes to Tallow.
var errDiffers = errors.New("it differs between Tallow and the source at the same point of its history; does something else write to Tallow?")

// errUnread means that the source did not answer. The link decides whether it is gone.
var errUnread = errors.New("cannot read the source")

func (s *shard) audit(ctx context.Context) error {
	var nextFetch time.Time
	for a := (&audit{shard: s}); !a.scanned || len(a.alone) > 0; {
		// Keys in doubt fall behind until they are fetched, so they don't wait for the audit's end. They get up to half of its time.
		if began := time.Now(); len(s.doubted) > 0 && began.After(nextFetch) {
			if err := s.settleDoubts(ctx); err != nil {
				return err
			}
			nextFetch = time.Now().Add(time.Since(began))
		}
		err := a.round(ctx)
		if s.pausesFor(ctx, err) {
			a, err = &audit{shard: s, process: a.process, done: a.done, cursor: a.done}, s.catchUp(ctx, arrived)
		}
		if err != nil {
			return err
		}
	}
	s.audited.Store(true)
	return nil
}

func (a *audit) round(ctx context.Context) error {
	keys, err := a.read(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnread, err)
	}
	a.untouched = map[string]bool{}
	for _, key := range keys {
		a.untouched[key.name] = true
	}
	if err := a.catchUpWith(ctx, a.process); err != nil {
		return err
	}
	var checks errgroup.Group
	for _, key := range keys {
		if a.isStale(key.name) { // it will be replaced whole
			continue
		}
		if len(a.together) > 0 && !a.untouched[key.name] {
			key.cursor, key.read, key.page = "0", 0, nil
			a.alone = append(a.alone, key)
			continue
		}
		if key.cursor != "0" {
			a.alone = append(a.alone, key)
		}
		checks.Go(func() error {
			if err := a.check(ctx, key); err != nil {
				return fmt.Errorf("key %.80q: %w", key.name, err)
			}
			return nil
		})
	}
	return checks.Wait()
}

// read returns some keys, each with its next page, as they were at the offset that it leaves in process.
func (a *audit) read(ctx context.Context) (keys []*sourceKey, err error) {
	server, err := a.server(ctx)
	if a.together = nil; err == nil && len(a.alone) == 0 {
		err = a.scan(ctx, server)
	}
	if err != nil {
		return nil, err
	}
	type answers struct {
		key               *sourceKey
		page              *pageRead
		length, expiresAt *redis.Cmd
	}
	var asked []answers
	pipe, wanted := server.Pipeline(), a.together
	if last := len(a.alone) - 1; len(wanted) == 0 && last >= 0 {
		pipe, wanted, a.alone = server.TxPipeline(), []*sourceKey{a.alone[last]}, a.alone[:last]
	}
	for _, key := range wanted {
		asked = append(asked, answers{key, key.askPage(ctx, pipe, key.nextRead()), pipe.Do(ctx, key.kind.length, key.name), pipe.Do(ctx, "PEXPIRETIME", key.name)})
	}
	if err := a.askFieldExpiries(ctx, server, pipe, wanted); err != nil {
		return nil, err
	}
	state := pipe.Info(ctx, "server", "replication")
	_, _ = pipe.Exec(ctx) // each answer carries its own error
	info := parseInfo(state.Val())
	if err := state.Err(); err != nil {
		return nil, err
	} else if a.process != nil && a.process.checkSameProcess(info) != nil {
		a.process, a.done = nil, 0
		return nil, errors.New("another server has taken over")
	}
	a.process = info
	for _, answer := range asked {
		key := answer.key
		length, lengthErr := answer.length.Int()
		expiresAt, expiryErr := answer.expiresAt.Int64()
		key.length, key.expiresAt = length, max(expiresAt, 0)
		switch err := cmp.Or(sourceError(lengthErr), expiryErr, key.takePage(answer.page.result())); {
		case errors.Is(err, errVanished), expiresAt == absentExpiry:
		case errors.Is(err, errLongPage):
			a.alone = append(a.alone, key)
		case err != nil:
			return nil, err
		default:
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// askFieldExpiries adds to a round the expiries of the fields on each hash's next page. It reads those pages ahead for their names.
func (a *audit) askFieldExpiries(ctx context.Context, server *redis.Client, round redis.Pipeliner, keys []*sourceKey) error {
	a.expiries = map[*sourceKey]fieldQuestion{}
	pipe, reads := server.Pipeline(), map[*sourceKey]*pageRead{}
	for _, key := range keys {
		if ahead := *key; key.fieldsMayExpire() || key.kind.Type == values.TypeHash && a.holds.fields[key.name] != nil {
			reads[key] = ahead.askPage(ctx, pipe, ahead.nextRead())
		}
	}
	_, _ = pipe.Exec(ctx) // each answer carries its own error
	for key, read := range reads {
		page, err := read.result()
		if err != nil && !errors.Is(err, errVanished) && !errors.Is(err, errLongPage) { // the round meets those too
			return err
		}
		if scan := appendStrings(nil, page); len(scan) > 1 {
			fields := fieldsOf(scan[1:])
			a.expiries[key] = fieldQuestion{fields, round.HPExpireTime(ctx, key.name, fields...)}
		}
	}
	return nil
}

// sameFieldExpiries passes over fields that have expired at the source, which Tallow keeps until it is told.
func (a *audit) sameFieldExpiries(ctx context.Context, key *sourceKey) (bool, error) {
	question, asked := a.expiries[key]
	if !asked {
		return true, nil
	}
	wanted, err := question.answer.Result()
	if err != nil {
		return false, fmt.Errorf("%w: %w", errUnread, err)
	}
	held, err := numbers(a.do(ctx, askFieldExpiries(key.name, question.fields)))
	return slices.EqualFunc(held, wanted, func(held, want int64) bool {
		return want == absentExpiry || a.source.deadlines.same(deadlineOf(held), deadlineOf(want))
	}), err
}

func (a *audit) scan(ctx context.Context, server *redis.Client) error {
	a.done = a.cursor
	names, cursor, err := server.Scan(ctx, a.cursor, "", 4*scanKeys).Result()
	if err != nil {
		return err
	}
	a.cursor, a.scanned = cursor, cursor == 0
	keys, err := a.source.measure(ctx, names)
	for _, key := range keys {
		switch {
		case key.readable() && key.isLarge():
			a.alone = append(a.alone, key)
		case key.readable():
			a.together = append(a.together, key)
		case !errors.Is(key.err, errVanished):
			err = cmp.Or(err, key.err)
		}
	}
	return err
}

func (a *audit) check(ctx context.Context, key *sourceKey) error {
	defer func() { key.page = nil }()
	held, err := a.readHeader(ctx, key)
	if err != nil {
		return err
	}
	count := key.kind.count(key.page)
	same := a.sameHeader(key, held) && held.length == int64(key.length)
	if a.holds.fields[key.name] != nil { // the source's length counts expired fields, even those that an HDEL has named
		same = count == 0 || a.sameHeader(key, held)
	}
	if same {
		same, err = a.comparePiece(ctx, key, key.name, key.page, key.read-count)
	}
	if same && err == nil {
		same, err = a.sameFieldExpiries(ctx, key)
	}
	if a.compared.Add(int64(len(key.page) / key.kind.width())); err == nil && !same {
		return errDiffers
	}
	return err
}
