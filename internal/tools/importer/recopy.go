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

// Some commands don't tell a replica all that decides their result. Valkey 9.1's COPY and some hash commands pass over expired fields,
// SORT and geo searches put ties in an order of their own, and the last digits of a distance depend on how it is worked out.
// Such a result is in doubt until it has been fetched whole, together with the offset at which to put it in place.
// Until then Tallow keeps the key's earlier value, which is the only copy if the source is lost meanwhile.

// doubtsAtOnce is as many keys as an audit reads in a round.
const doubtsAtOnce = 4 * scanKeys

// noteDoubts takes a command with its keys, before holds is told of it, and reports whether the command must be left out.
// One is left out if its result may differ, or if it names a key in doubt, whose stale value could make it fail or mislead it.
// All that it writes is then in doubt.
func (s *shard) noteDoubts(ctx context.Context, args, keys []string) (isLeftOut bool, err error) {
	if isLeftOut = slices.ContainsFunc(keys, s.isStale); !isLeftOut {
		isLeftOut, err = s.mayDiffer(ctx, args)
	}
	if isLeftOut && err == nil {
		for _, key := range writtenKeys(args[0], keys) {
			s.doubt(key)
		}
	}
	return isLeftOut, err
}

func (s *shard) doubt(key string) {
	delete(s.gone, key)
	s.doubted[key] = true
	s.hasDoubts.Store(true)
}

func (s *shard) isStale(key string) bool { return s.doubted[key] || s.gone[key] || s.holds.hollow[key] }

func (s *shard) mayDiffer(ctx context.Context, args []string) (bool, error) {
	switch args[0] {
	case "COPY":
		return s.holds.leftovers[args[1]] || slices.ContainsFunc(slices.Collect(maps.Values(s.holds.fields[args[1]])), s.isDue), nil
	case "RENAME", "RENAMENX":
		return s.holds.leftovers[args[1]], nil
	case "HPERSIST", "HPEXPIREAT":
		return s.hasDueField(args[1], args[optionAt(args, 2, "FIELDS")+2:]), nil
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

// hasDueField reports whether the source may have passed over one of the fields, as expired but not yet deleted.
func (s *shard) hasDueField(key string, fields []string) bool {
	return slices.ContainsFunc(fields, func(field string) bool { return s.isDue(s.holds.fields[key][field]) })
}

// An HDEL does not say whether it has deleted an expired field, as the source's own do, or has passed over it, as a client's do.
// Tallow deletes it. No client can see such a leftover at the source, but it keeps a hash that has no other field, and so the key's expiry.
// So a hash that may have leftovers is in doubt once Tallow has emptied it, unless the source says that it has gone.

// mayKeepEmptyHash takes a command before holds is told of it. It reports whether Tallow must then be asked if the key exists.
func (s *shard) mayKeepEmptyHash(args []string) bool {
	var fields []string
	switch args[0] {
	case "HDEL":
		fields = args[2:]
	case "HGETDEL":
		fields = args[optionAt(args, 2, "FIELDS")+2:]
	default:
		return false
	}
	if s.hasDueField(args[1], fields) {
		s.holds.leftovers[args[1]] = true
	}
	return s.holds.leftovers[args[1]]
}

// noteEmptied takes the answer. It comes late, but nothing has been made from the hash meanwhile: see mayDiffer.
func (s *shard) noteEmptied(key string) {
	if s.holds.leftovers[key] {
		s.doubt(key)
	}
}

// hasUnequalScores reports whether a range by name of a sorted set depends on how the set is stored.
func (s *shard) hasUnequalScores(ctx context.Context, key string) (bool, error) {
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

// writtenKeys returns those of a command's keys that it may change.
func writtenKeys(name string, keys []string) []string {
	switch {
	case len(keys) < 2:
		return keys
	case strings.HasSuffix(name, "STORE"), name == "BITOP", name == "PFMERGE":
		return keys[:1]
	case name == "COPY", name == "SORT", strings.HasPrefix(name, "GEORADIUS"):
		return keys[1:]
	}
	return keys
}

// settleDoubts fetches some doubted keys, if there are any. Those that cannot be read are left for later.
func (s *shard) settleDoubts(ctx context.Context) (err error) {
	var keys []string
	for key := range s.doubted {
		if keys = append(keys, key); len(keys) == doubtsAtOnce {
			break
		}
	}
	if len(keys) > 1 {
		err = s.recopySmall(ctx, keys)
	}
	for _, key := range keys {
		if err == nil && s.doubted[key] {
			err = s.recopy(ctx, []string{key})
		}
	}
	if s.pausesFor(ctx, err) {
		return nil
	} else if err != nil || len(s.doubted) > 0 {
		return err
	}
	for key := range s.gone {
		if err := s.drop(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

// recopySmall leaves out the large keys, which would not fit in memory together.
func (s *shard) recopySmall(ctx context.Context, names []string) error {
	keys, err := s.source.measure(ctx, names)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnread, err)
	}
	isLarge := map[string]bool{}
	for _, key := range keys {
		isLarge[key.name] = !key.readable() || key.isLarge()
	}
	return s.recopy(ctx, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return isLarge[name] }))
}

// recopy reads keys, and then the offset at which to put them in place. One key is read in a block with the offset.
// A cluster allows no block across slots, so of several, those that a command names meanwhile stay in doubt.
func (s *shard) recopy(ctx context.Context, keys []string) error {
	server, err := s.server(ctx)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnread, err)
	}
	pipe, isBlock := server.Pipeline(), len(keys) == 1
	if isBlock {
		pipe = server.TxPipeline()
	}
	s.untouched = map[string]bool{}
	dumps, expiries := make([]*redis.StringCmd, len(keys)), make([]*redis.Cmd, len(keys))
	for i, key := range keys {
		dumps[i], expiries[i], s.untouched[key] = pipe.Dump(ctx, key), pipe.Do(ctx, "PEXPIRETIME", key), true
	}
	state := pipe.Info(ctx, "replication")
	_, _ = pipe.Exec(ctx) // each answer carries its own error
	if err := state.Err(); err != nil {
		return fmt.Errorf("%w: %w", errUnread, err)
	}
	if err := s.catchUpWith(ctx, parseInfo(state.Val())); err != nil {
		return err
	}
	for i, key := range keys {
		if isBlock || s.untouched[key] {
			if err := s.putInPlace(ctx, key, dumps[i], expiries[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *shard) putInPlace(ctx context.Context, key string, dump *redis.StringCmd, expiry *redis.Cmd) error {
	expiresAt, err := expiry.Int64()
	if errors.Is(dump.Err(), redis.Nil) || expiresAt == absentExpiry {
		delete(s.doubted, key)
		s.gone[key] = true
		return nil
	}
	if err := cmp.Or(dump.Err(), err); err != nil {
		return fmt.Errorf("%w: %w", errUnread, err)
	}
	delete(s.doubted, key)
	return refusal([]string{"COPY", key}, s.replace(ctx, key, dump.Val(), max(expiresAt, 0)))
}
