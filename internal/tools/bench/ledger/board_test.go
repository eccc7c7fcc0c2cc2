package ledger

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

func TestRowIsHeldToWhatWasSeenWhenItWasAskedFor(t *testing.T) {
	data := workload.Dataset{Members: 1000}
	board := newSeenBoard(data, newTally(data)[workload.ScoreUpdate])
	board.raise(standing{1, 100})
	board.raise(standing{2, 200})
	asked := board.rises.Load()
	board.raise(standing{1, 300})
	board.raise(standing{3, 400})

	for _, c := range []struct {
		rank  int64
		row   standing
		right bool
	}{
		{1, standing{1, 100}, true},  // it ran before the later rises
		{1, standing{1, 300}, true},  // or after them
		{0, standing{2, 200}, true},  // nobody had been seen above it
		{1, standing{1, 99}, false},  // a stale score
		{0, standing{1, 100}, false}, // a stale rank: member 2 was above it
		{1000, standing{1, 100}, false},
	} {
		if err := board.check(asked, c.rank, c.row); (err == nil) != c.right {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}

// A reply may come a tenth of a second late in a peak, while other lanes go on.
func TestLateRowIsHeldToExactBounds(t *testing.T) {
	data := workload.Dataset{Members: 300}
	board := newSeenBoard(data, newTally(data)[workload.ScoreUpdate])
	raiseSome := func(count int) {
		for range count {
			member := rand.N(workload.ID(data.Members))
			board.raise(standing{member, board.score(member) + 1 + rand.Int64N(3*bandScores)})
		}
	}
	raiseSome(1000)
	asked, ranks := board.rises.Load(), map[standing]int64{}
	for member := range workload.ID(data.Members) {
		ranks[standing{member, board.score(member)}] = board.counts.above(board.score(member))
	}

	var lanes sync.WaitGroup
	for range 2 {
		lanes.Go(func() {
			for row, rank := range ranks {
				raiseSome(50)
				if err := board.check(asked, rank, row); err != nil {
					t.Error(err)
				}
			}
		})
	}
	lanes.Wait()
	for row, rank := range ranks {
		stale := standing{row.member, row.score - 1}
		if board.check(asked, rank-1, row) == nil || board.check(asked, int64(data.Members-1), stale) == nil {
			t.Fatalf("%+v at rank %d passes with a lower rank or score", row, rank)
		}
	}
}

func TestRightRowPassesWhenItsRisesAreForgotten(t *testing.T) {
	data := workload.Dataset{Members: 1000}
	board := newSeenBoard(data, newTally(data)[workload.ScoreUpdate])
	board.raise(standing{1, 100})
	asked := board.rises.Load()
	board.raise(standing{1, 200})
	board.raise(standing{2, 3 * recentRises * bandScores})
	if err := board.check(asked, 0, standing{1, 100}); err != nil {
		t.Error(err)
	}
}

func TestCountsFollowMoves(t *testing.T) {
	counts, scores := make(scoreCounts, 100), make([]int64, 30)
	counts.add(0, int32(len(scores)))
	for range 1000 {
		member, to := rand.IntN(len(scores)), rand.Int64N(100)
		counts.move(scores[member], to)
		scores[member] = to
		asked, want := rand.Int64N(100), int64(0)
		for _, score := range scores {
			if score > asked {
				want++
			}
		}
		if got := counts.above(asked); got != want {
			t.Fatalf("%d of %v are counted above %d", got, scores, asked)
		}
	}
}

func TestPageAroundAMemberMustBeCentredOnIt(t *testing.T) {
	// Member n has rank n.
	around := func(rank, first int, members ...workload.ID) client.Reply {
		reply := fmt.Appendf(nil, "*3\r\n:%d\r\n:%d\r\n*%d\r\n", rank, first, len(members))
		for _, member := range members {
			reply = fmt.Appendf(reply, "*2\r\n$16\r\n%s\r\n$2\r\n%d\r\n", workload.Name(member), 90-member)
		}
		return reply
	}
	for _, c := range []struct {
		member workload.ID
		reply  client.Reply
		right  bool
	}{
		{6, around(6, 1, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11), true},
		{1, around(1, 0, 0, 1, 2, 3, 4, 5, 6), true},
		{19, around(19, 14, 14, 15, 16, 17, 18, 19), true},
		{2, around(1, 0, 0, 1, 2, 3, 4, 5, 6), false}, // another member's
		{1, around(1, 0, 0, 1, 2, 3, 4, 5), false},
		{1, around(1, 0, 0, 1, 2, 4, 3, 5, 6), false},
		{1, around(1, 1, 1, 2, 3, 4, 5, 6), false},
		{1, around(25, 20), false},
		{1, client.Reply("*-1\r\n"), false},
	} {
		if _, _, err := decodeAround(nil, workload.Dataset{Members: 20}, c.member, c.reply); (err == nil) != c.right {
			t.Errorf("%v for member %d gives %v", c.reply, c.member, err)
		}
	}
}
