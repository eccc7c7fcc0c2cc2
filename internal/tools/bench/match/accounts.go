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
type standing struct {
	scores           [mostBoards]int64
	experience, gold int64
}

// An account has a player's standing before the run, and all that has been acknowledged since.
type account struct {
	opening        standing
	points, traded atomic.Int64
}

// allows reports whether a player's standing can come of whole matches and trades.
func (r *run) allows(player workload.ID, seen standing) bool {
	opening := r.accounts[player].opening
	return seen.scores == r.after(opening, seen.experience-opening.experience).scores && seen.gold >= 0
}

// after returns a standing with the points of some matches.
func (r *run) after(s standing, points int64) standing {
	for b := range r.Boards {
		s.scores[b] += points
	}
	return standing{s.scores, s.experience + points, s.gold + points}
}

// standingReads returns the commands that read a standing: one in each board's slot, and the rest in the player's.
func (r *run) standingReads(player workload.ID) (scores, own block) {
	for _, board := range boards[:r.Boards] {
		scores = append(scores, client.Command{"ZSCORE", board, workload.Name(player)})
	}
	return scores, block{{"HGET", workload.Key(player, workload.Profile), workload.ExperienceField}, {"GET", workload.Key(player, workload.Wallet)}}
}

func (r *run) openAccounts(ctx context.Context, store *client.Client) error {
	return r.readStandings(ctx, store, func(player workload.ID, found standing) { r.accounts[player].opening = found })
}

func (r *run) auditAccounts(ctx context.Context, store *client.Client) error {
	return r.readStandings(ctx, store, func(player workload.ID, found standing) {
		a := &r.accounts[player]
		closing := r.after(a.opening, a.points.Load())
		closing.gold += a.traded.Load()
		r.note(func(result *Result) {
			result.Gold += found.gold
			result.GoldDue += a.opening.gold + a.points.Load()
			if found != closing {
				result.WrongPlayers++
				result.WrongExample = fmt.Sprintf("%s has %+v, and should have %+v", workload.Name(player), found, closing)
			}
		})
	})
}

// readStandings visits every player, from several goroutines.
func (r *run) readStandings(ctx context.Context, store *client.Client, visit func(workload.ID, standing)) error {
	const workers, playersInBatch = 16, 512
	readsOfPlayer := r.Boards + 2
	return parallel.Whole.Batches(ctx, workers, len(r.accounts), playersInBatch, func(ctx context.Context, from, to int) error {
		var reads block
		for player := from; player < to; player++ {
			scores, own := r.standingReads(workload.ID(player))
			reads = append(append(reads, scores...), own...)
		}
		numbers := make([]int64, readsOfPlayer)
		for i, result := range store.Pipeline(ctx, reads...) {
			err := result.Err
			if err == nil {
				numbers[i%readsOfPlayer], err = result.Reply.Int()
			}
			if err != nil {
				return fmt.Errorf("%v: %w", reads[i], err)
			}
			if i%readsOfPlayer == readsOfPlayer-1 {
				found := standing{experience: numbers[r.Boards], gold: numbers[r.Boards+1]}
				copy(found.scores[:], numbers[:r.Boards])
				visit(workload.ID(from+i/readsOfPlayer), found)
			}
		}
		return nil
	})
}
