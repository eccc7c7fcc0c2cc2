package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/tools/bench/measure"
	"lanternfall.example/tallow/internal/tools/bench/parallel"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

const (
	loadWorkers    = 32
	membersPerZAdd = 250
	// A batch of players, and one RPUSH of matches, holds about batchBytes.
	batchBytes      = 256 << 10
	playersPerBatch = 128
)

// Load replaces the benchmark's data, and forgets all earlier runs. It touches
// only keys that start with "bench:".
func (s *Session) Load(ctx context.Context, data workload.Dataset) error {
	if err := data.Validate(); err != nil {
		return err
	}
	if err := s.Clear(ctx); err != nil {
		return err
	}
	return s.LoadShare(ctx, data, parallel.Whole)
}

// LoadShare adds one shard's part of the data to a store that has none of it. The
// shard that ends last declares the data loaded.
func (s *Session) LoadShare(ctx context.Context, data workload.Dataset, share parallel.Share) error {
	if err := cmp.Or(data.Validate(), share.Validate()); err != nil {
		return err
	}
	if err := s.claimShare(ctx, data, share); err != nil {
		return err
	}
	group, running := errgroup.WithContext(ctx)
	if share.Shard == 0 { // one node takes the whole board, and more senders would only queue there
		group.Go(func() error { return s.loadBoard(running, data) })
	}
	group.Go(func() error { return s.loadPlayers(running, data, share) })
	if err := group.Wait(); err != nil {
		return err
	}
	return s.finishShare(ctx, data, share)
}

func (s *Session) loadBoard(ctx context.Context, data workload.Dataset) error {
	return s.loadBatches(ctx, parallel.Whole, "members", data.Members, membersPerZAdd, func(from, to workload.ID) []client.Command {
		return []client.Command{addMembers(data, from, to)}
	})
}

func (s *Session) loadPlayers(ctx context.Context, data workload.Dataset, share parallel.Share) error {
	historyBytes := data.Matches * data.MatchBytes
	what := fmt.Sprintf("players with %s of matches", humanize.Bytes(uint64(data.Players*historyBytes)))
	size := min(batchBytes/historyBytes+1, playersPerBatch)
	return s.loadBatches(ctx, share, what, data.Players, size, func(from, to workload.ID) (commands []client.Command) {
		for player := from; player < to; player++ {
			commands = appendPlayer(commands, data, player)
		}
		// A SADD or a push waits for the plain writes before it, so those of all the players go first.
		stage := func(c client.Command) int { return slices.Index([]any{"SADD", "RPUSH"}, c[0]) }
		slices.SortStableFunc(commands, func(a, b client.Command) int { return stage(a) - stage(b) })
		return commands
	})
}

// Clear deletes the benchmark's data. At each step the book names every player
// that may exist, so it can follow a load or a Clear that was interrupted.
func (s *Session) Clear(ctx context.Context) error {
	old, err := s.readBook(ctx)
	if err != nil {
		return err
	}
	if _, err := s.store.Do(ctx, "HDEL", bookKey, loadedField, playedField); err != nil {
		return err
	}
	err = s.loadBatches(ctx, parallel.Whole, "old players deleted", old.loading.Players, playersPerBatch, deletePlayers)
	if err != nil {
		return err
	}
	if _, err := s.store.Do(ctx, "UNLINK", workload.BoardKey); err != nil {
		return err
	}
	_, err = s.store.Do(ctx, "DEL", bookKey)
	return err
}

func deletePlayers(from, to workload.ID) (commands []client.Command) {
	for player := from; player < to; player++ {
		commands = append(commands, client.Command{
			"UNLINK", workload.Key(player, workload.Profile), workload.Key(player, workload.Wallet),
			workload.Key(player, workload.Friends), workload.Key(player, workload.History),
		})
	}
	return commands
}

func addMembers(data workload.Dataset, from, to workload.ID) client.Command {
	command := append(make(client.Command, 0, 2+2*(to-from)), "ZADD", workload.BoardKey)
	for member := from; member < to; member++ {
		command = append(command, data.LoadedScore(member), workload.Name(member))
	}
	return command
}

func appendPlayer(commands []client.Command, data workload.Dataset, player workload.ID) []client.Command {
	profile := client.Command{"HSET", workload.Key(player, workload.Profile), workload.ExperienceField, workload.LoadedExperience}
	for _, field := range workload.ProfileFields(player) {
		profile = append(profile, field.Name, field.Value)
	}
	for number := range data.StatisticsOf(player) {
		field := workload.Statistic(player, number)
		profile = append(profile, field.Name, field.Value)
	}
	friends := client.Command{"SADD", workload.Key(player, workload.Friends)}
	for choice := range workload.FriendChoices {
		if workload.LoadedFriends&(1<<choice) != 0 {
			friends = append(friends, workload.Name(workload.Friend(player, choice)))
		}
	}
	for number := range data.OldFriendsOf(player) {
		friends = append(friends, workload.Name(workload.OldFriend(player, number)))
	}
	commands = append(commands, profile, friends, client.Command{"SET", workload.Key(player, workload.Wallet), workload.LoadedCoins})
	for tag, matches := 0, data.MatchesOf(player); tag < matches; {
		push := client.Command{"RPUSH", workload.Key(player, workload.History)}
		for size := 0; tag < matches && size < batchBytes; size += data.MatchBytes {
			push = append(push, data.Match(player, uint64(tag)))
			tag++
		}
		commands = append(commands, push)
	}
	return commands
}

func (s *Session) pipeline(ctx context.Context, commands []client.Command) error {
	for i, result := range s.store.Pipeline(ctx, commands...) {
		if result.Err != nil {
			return fmt.Errorf("%s %s: %w", commands[i][0], commands[i][1], result.Err)
		}
	}
	return nil
}

func (s *Session) loadBatches(ctx context.Context, share parallel.Share, what string, total, size int, build func(from, to workload.ID) []client.Command) error {
	if total == 0 {
		return nil
	}
	began := time.Now()
	var (
		mutex                  sync.Mutex
		done                   int
		longestPause           time.Duration
		lastBatch, lastPrinted = began, began
	)
	err := share.Batches(ctx, loadWorkers, total, size, func(ctx context.Context, from, to int) error {
		err := s.pipeline(ctx, build(workload.ID(from), workload.ID(to)))
		mutex.Lock()
		defer mutex.Unlock()
		now := time.Now()
		done, longestPause, lastBatch = done+to-from, max(longestPause, now.Sub(lastBatch)), now
		if now.Sub(lastPrinted) >= 2*time.Second {
			lastPrinted = now
			measure.Printf(s.progress, "load: %d of %d %s\n", done, total/share.Shards, what)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("loading: %w", err)
	}
	measure.Printf(s.progress, "load: %d %s in %.1f s, longest pause %.1f ms\n",
		done, what, time.Since(began).Seconds(), measure.Milliseconds(longestPause))
	return nil
}
