package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"
)

// Some commands don't tell a replica all that decides their result. Valkey 9.1's COPY leaves out a hash's expired fields,
// SORT and geo searches put ties in an order of their own, and the last digits of a distance depend on how it is worked out.
// Such a result is in doubt until it has been fetched whole, together with the offset at which to put it in place.

// spreadDoubt takes a command with its keys, before holds is told of it. What is made from a doubted key is in doubt too.
func (s *shard) spreadDoubt(args, keys []string) {
	if !s.mayDiffer(args) && !slices.ContainsFunc(keys, func(key string) bool { return s.doubted[key] }) {
		return
	}
	for _, key := range derivedKeys(args, keys) {
		s.doubted[key] = true
		s.hasDoubts.Store(true)
	}
}

// dropDoubted deletes those of a command's keys that are in doubt, since a wrong value could make it fail.
// If that is all of them, the command has nothing left to do.
func (s *shard) dropDoubted(ctx context.Context, keys []string) (all bool, _ error) {
	all = len(keys) > 0
	for _, key := range keys {
		if !s.doubted[key] {
			all = false
		} else if err := s.drop(ctx, key); err != nil {
			return false, err
		}
	}
	return all, nil
}

func (s *shard) mayDiffer(args []string) bool {
	switch args[0] {
	case "COPY":
		return slices.ContainsFunc(slices.Collect(maps.Values(s.holds.fields[args[1]])), s.isDue)
	case "ZRANGESTORE": // a large set of Valkey's counts a negative offset from the end
		limit := optionAt(args, 5, "LIMIT")
		return limit > 0 && number(args[limit+1]) < 0
	case "SORT", "GEOSEARCHSTORE", "GEORADIUS", "GEORADIUSBYMEMBER":
		return true
	}
	return false
}

// derivedKeys returns those of a command's keys to which it writes what it has read from others.
func derivedKeys(args, keys []string) []string {
	switch name := args[0]; {
	case len(keys) < 2, name == "DEL", name == "UNLINK", strings.HasPrefix(name, "MSET"):
		return nil
	case strings.HasSuffix(name, "STORE"), name == "BITOP", name == "PFMERGE":
		return keys[:1]
	}
	return keys[1:]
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
