package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"lanternfall.example/tallow/internal/tools/bench/ledger"
	"lanternfall.example/tallow/internal/tools/bench/parallel"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// The book is a hash in the store itself. It says what was loaded and holds
// the ledger of every run since, so that any machine can run again on the
// same data, or verify it, with nothing copied. Each value is JSON:
//
//	"loading"        the Dataset of a load that has begun
//	"share I/N"      1 if that shard of the load has begun
//	"shares of N"    how many of them have finished
//	"loaded"         the Dataset, once all have
//	"played"         the same in its place, once whole matches have changed the data
//	<ledger's name>  a Ledger, with its version
const (
	bookKey      = "bench:book"
	loadingField = "loading"
	loadedField  = "loaded"
	playedField  = "played"
	sharePrefix  = "share"
)

// ErrNotLoaded means that the store holds no complete benchmark data.
var ErrNotLoaded = errors.New("no benchmark data is loaded; run `tallow bench load`")

// ErrNotEmpty means that a shard of a load has found data that is not of its load.
var ErrNotEmpty = errors.New("the store holds another load's data; run `tallow bench clear`")

type book struct {
	loading, loaded, played workload.Dataset
	ledgers                 map[string]ledger.Ledger
}

func (s *Session) readBook(ctx context.Context) (book, error) {
	b := book{ledgers: map[string]ledger.Ledger{}}
	reply, err := s.store.Do(ctx, "HGETALL", bookKey)
	if err != nil {
		return b, fmt.Errorf("reading %s: %w", bookKey, err)
	}
	texts, err := reply.Strings()
	for ; err == nil && len(texts) >= 2; texts = texts[2:] {
		switch field, value := texts[0], []byte(texts[1]); {
		case strings.HasPrefix(field, sharePrefix):
		case field == loadingField:
			err = json.Unmarshal(value, &b.loading)
		case field == loadedField:
			err = errors.Join(json.Unmarshal(value, &b.loaded), b.loaded.Validate())
		case field == playedField:
			err = errors.Join(json.Unmarshal(value, &b.played), b.played.Validate())
		default:
			var entry ledger.Ledger
			err = json.Unmarshal(value, &entry)
			b.ledgers[field] = entry
		}
	}
	if err != nil {
		return b, fmt.Errorf("%s is damaged; delete it and load again: %w", bookKey, err)
	}
	return b, nil
}

func (s *Session) writeBook(ctx context.Context, field string, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		_, err = s.store.Do(ctx, "HSET", bookKey, field, encoded)
	}
	if err != nil {
		return fmt.Errorf("writing %s: %w", bookKey, err)
	}
	return nil
}

// Loaded returns the size of the data in the store, or ErrNotLoaded.
func (s *Session) Loaded(ctx context.Context) (workload.Dataset, error) {
	b, err := s.readBook(ctx)
	if err == nil && b.loaded == (workload.Dataset{}) {
		err = ErrNotLoaded
	}
	return b.loaded, err
}

// claimShare refuses to load any player twice, which would double its history.
func (s *Session) claimShare(ctx context.Context, data workload.Dataset, share parallel.Share) error {
	encoded, err := json.Marshal(data)
	if err != nil {
		return err
	}
	if _, err := s.store.Do(ctx, "HSETNX", bookKey, loadingField, encoded); err != nil {
		return fmt.Errorf("writing %s: %w", bookKey, err)
	}
	claims, err := s.countInBook(ctx, fmt.Sprintf("%s %d/%d", sharePrefix, share.Shard, share.Shards))
	if err != nil {
		return err
	}
	b, err := s.readBook(ctx)
	if err == nil && (claims > 1 || b.loading != data || b.loaded != workload.Dataset{}) {
		return ErrNotEmpty
	}
	return err
}

func (s *Session) finishShare(ctx context.Context, data workload.Dataset, share parallel.Share) error {
	finished, err := s.countInBook(ctx, fmt.Sprintf("%ss of %d", sharePrefix, share.Shards))
	if err != nil || finished < int64(share.Shards) {
		return err
	}
	return s.writeBook(ctx, loadedField, data)
}

func (s *Session) countInBook(ctx context.Context, field string) (int64, error) {
	reply, err := s.store.Do(ctx, "HINCRBY", bookKey, field, 1)
	if err != nil {
		return 0, fmt.Errorf("writing %s: %w", bookKey, err)
	}
	return reply.Int()
}
