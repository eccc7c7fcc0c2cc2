package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/redis/go-redis/v9"
)

// Valkey 9.1's COPY leaves out a hash's expired fields, and does not tell its replicas which those were.
// Such a copy is in doubt until it has been fetched whole, together with the offset at which to put it in place.

// spreadDoubt takes a COPY or RENAME, before holds is told of it.
func (s *shard) spreadDoubt(name, from, to string) {
	mayDropFields := name == "COPY" && slices.ContainsFunc(slices.Collect(maps.Values(s.holds.fields[from])), s.isDue)
	if mayDropFields || s.doubted[from] {
		s.doubted[to] = true
		s.hasDoubts.Store(true)
	}
}

// settleDoubt fetches one doubted key, if there is any. One that cannot be read is left for later.
func (s *shard) settleDoubt(ctx context.Context) error {
	for key := range s.doubted {
		if err := s.recopy(ctx, key); !s.pausesFor(ctx, err) {
			return err
		}
		break
	}
	return nil
}

func (s *shard) recopy(ctx context.Context, key string) error {
	server, err := s.server(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnread, err)
	}
	block := server.TxPipeline()
	dump, expiry, state := block.Dump(ctx, key), block.Do(ctx, "PEXPIRETIME", key), block.Info(ctx, "replication")
	_, _ = block.Exec(ctx) // each answer carries its own error
	expiresAt, err := expiry.Int64()
	exists := !errors.Is(dump.Err(), redis.Nil)
	if exists {
		err = cmp.Or(dump.Err(), err)
	}
	if err := cmp.Or(err, state.Err()); err != nil {
		return fmt.Errorf("%w: %w", errUnread, err)
	}
	if err := s.catchUpWith(ctx, parseInfo(state.Val())); err != nil {
		return err
	}
	delete(s.doubted, key)
	if !exists {
		return s.drop(ctx, key)
	}
	return refusal([]string{"COPY", key}, s.replace(ctx, key, dump.Val(), max(expiresAt, 0)))
}
