package match

import (
	"context"
	"fmt"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/tools/bench/parallel"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

const (
	mostBoards = 3
	// otherBoardMembers makes the other boards large ones, and is quick to load.
	otherBoardMembers = 150_000
)

// boards are those of the season, the week and the day.
var boards = [mostBoards]string{workload.BoardKey, workload.BoardKey + ":week", workload.BoardKey + ":day"}

// fillBoards gives the other boards the players, and further members. It changes no score.
func (r *run) fillBoards(ctx context.Context, store *client.Client) error {
	const workers, membersInBatch = 4, 1000
	members := max(r.data.Players, min(r.data.Members, otherBoardMembers))
	return parallel.Whole.Batches(ctx, workers, members, membersInBatch, func(ctx context.Context, from, to int) error {
		for _, board := range boards[1:r.Boards] {
			add := client.Command{"ZADD", board, "NX"}
			for member := from; member < to; member++ {
				add = append(add, member, workload.Name(workload.ID(member)))
			}
			if _, err := store.Do(ctx, add...); err != nil {
				return fmt.Errorf("fill %s: %w", board, err)
			}
		}
		return nil
	})
}
