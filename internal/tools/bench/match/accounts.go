package match

import (
	"context"
	"fmt"
	"sync/atomic"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/tools/bench/parallel"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// A standing is what the store holds of one player.
type standing struct{ score, experience, gold int64 }

// An account has a player's standing before the run, and all that has been acknowledged since.
type account struct {
	opening        standing
	points, traded atomic.Int64
}

// allows reports whether a standing can come of whole matches and trades.
func (a *account) allows(seen standing) bool {
	return seen.score-a.opening.score == seen.experience-a.opening.experience && seen.gold >= 0
}

func (a *account) closing() standing {
	points := a.points.Load()
	return standing{a.opening.score + points, a.opening.experience + points, a.opening.gold + points + a.traded.Load()}
}

// standingReads returns the commands that read a standing: one in the board's slot, and the rest in the player's.
func standingReads(player workload.ID) (score client.Command, own block) {
	return client.Command{"ZSCORE", workload.BoardKey, workload.Name(player)},
		block{{"HGET", workload.Key(player, workload.Profile), workload.ExperienceField}, {"GET", workload.Key(player, workload.Wallet)}}
}

func (r *run) openAccounts(ctx context.Context, store *client.Client) error {
	return r.readStandings(ctx, store, func(player workload.ID, found standing) { r.accounts[player].opening = found })
}

func (r *run) auditAccounts(ctx context.Context, store *client.Client) error {
	return r.readStandings(ctx, store, func(player workload.ID, found standing) {
		a := &r.accounts[player]
		r.note(func(result *Result) {
			result.Gold += found.gold
			result.GoldDue += a.opening.gold + a.points.Load()
			if found != a.closing() {
				result.WrongPlayers++
				result.WrongExample = fmt.Sprintf("%s has %+v, and should have %+v", workload.Name(player), found, a.closing())
			}
		})
	})
}

// readStandings visits every player, from several goroutines.
func (r *run) readStandings(ctx context.Context, store *client.Client, visit func(workload.ID, standing)) error {
	const workers, playersInBatch, readsOfPlayer = 16, 512, 3
	return parallel.Whole.Batches(ctx, workers, len(r.accounts), playersInBatch, func(ctx context.Context, from, to int) error {
		var reads block
		for player := from; player < to; player++ {
			score, own := standingReads(workload.ID(player))
			reads = append(append(reads, score), own...)
		}
		var numbers [readsOfPlayer]int64
		for i, result := range store.Pipeline(ctx, reads...) {
			err := result.Err
			if err == nil {
				numbers[i%readsOfPlayer], err = result.Reply.Int()
			}
			if err != nil {
				return fmt.Errorf("%v: %w", reads[i], err)
			}
			if i%readsOfPlayer == readsOfPlayer-1 {
				visit(workload.ID(from+i/readsOfPlayer), standing{numbers[0], numbers[1], numbers[2]})
			}
		}
		return nil
	})
}
