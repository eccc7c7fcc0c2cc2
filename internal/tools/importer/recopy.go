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

	"lanternfall.example/tallow/client"
)

// Some commands don't tell a replica all that decides their result. Valkey 9.1's COPY leaves out a hash's expired fields,
// SORT and geo searches put ties in an order of their own, and the last digits of a distance depend on how it is worked out.
// Such a result is in doubt until it has been fetched whole, together with the offset at which to put it in place.

// noteDoubts takes a command with its keys, before holds is told of it. What is made from a doubted key is in doubt too.
// It reports whether all that the command writes will be fetched, so that it need not run.
func (s *shard) noteDoubts(ctx context.Context, args, keys []string) (isFetched bool, _ error) {
	mayDiffer, err := s.mayDiffer(ctx, args)
	if err != nil {
		return false, err
	}
	if mayDiffer || slices.ContainsFunc(keys, func(key string) bool { return s.doubted[key] }) {
		for _, key := range derivedKeys(args, keys) {
			s.doubted[key], isFetched = true, mayDiffer
			s.hasDoubts.Store(true)
		}
	}
	all, err := s.dropDoubted(ctx, keys)
	return isFetched || all, err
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

func (s *shard) mayDiffer(ctx context.Context, args []string) (bool, error) {
	switch args[0] {
	case "COPY":
		return slices.ContainsFunc(slices.Collect(maps.Values(s.holds.fields[args[1]])), s.isDue), nil
	case "ZRANGESTORE":
		if limit := optionAt(args, 5, "LIMIT"); limit > 0 && number(args[limit+1]) < 0 {
			return true, nil // a large set of Valkey's counts a negative offset from the end
		}
		if optionAt(append(args, ""), 5, "BYLEX") > 0 {
			return s.hasUnequalScores(ctx, args[2])
		}
	case "ZREMRANGEBYLEX":
		return s.hasUnequalScores(ctx, args[1])
	case "SORT", "GEOSEARCHSTORE", "GEORADIUS", "GEORADIUSBYMEMBER":
		return true, nil
	}
	return false, nil
}

// hasUnequalScores reports whether a range by name of a sorted set depends on how the set is stored.
func (s *shard) hasUnequalScores(ctx context.Context, key string) (bool, error) {
	if s.doubted[key] {
		return true, nil
	}
	if err := s.batch.flush(ctx); err != nil {
		return false, err
	}
	ends, err := s.block(ctx, client.Command{"ZRANGE", key, 0, 0, "WITHSCORES"}, client.Command{"ZRANGE", key, -1, -1, "WITHSCORES"})
	if err := cmp.Or(err, firstError(ends)); err != nil {
		return false, refusal([]string{"ZRANGE", key}, err)
	}
	first, _ := ends[0].Strings()
	last, _ := ends[1].Strings()
	return len(first) != 2 || len(last) != 2 || first[1] != last[1], nil
}

// derivedKeys returns those of a command's keys to which it writes what it has read.
func derivedKeys(args, keys []string) []string {
	switch name := args[0]; {
	case name == "ZREMRANGEBYLEX":
		return keys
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
