package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"lanternfall.example/tallow/client"
)

// The keys:
//
//	season               the current season's number; absent means 1
//	season:<n>           sorted set: each player's points, plus a tie-break below 1
//	profile:{<player>}   hash: matches and lifetime points
//	recent:{<player>}    list: the latest matches
//	friends:{<player>}   set
//	wallet:{<player>}    gold; absent means none
//	receipt:<trade>      exists for a day after the trade
//
// A player's keys share a hash tag, since a block costs more for each slot that it spans.
const currentSeasonKey = "season"

const recentMatches = 20

func boardKey(season int) string { return "season:" + strconv.Itoa(season) }

// tagEscaper keeps a name from ending its hash tag early. An empty tag would not count as one.
var tagEscaper = strings.NewReplacer("%", "%25", "}", "%7D")

func playerKey(kind, player string) string { return kind + ":{" + tagEscaper.Replace(player) + "}" }

// A Match is a finished match. Every report of it must be the same, the time included.
type Match struct {
	ID     string           `json:"id"`
	Season int              `json:"season"` // the one that it was played in
	Ended  time.Time        `json:"ended"`
	Points map[string]int64 `json:"points"` // by player
}

// These are far below what a score with a tie-break, a key and a block can hold.
const maxMatchPoints, maxNameBytes, maxPlayers = 100_000, 256, 100

func isName(text string) bool { return text != nobody && len(text) <= maxNameBytes }

func (m Match) valid() bool {
	for player, points := range m.Points {
		if !isName(player) || points < -maxMatchPoints || points > maxMatchPoints {
			return false
		}
	}
	return m.ID != "" && m.Season >= 1 && !m.Ended.IsZero() && len(m.Points) > 0 && len(m.Points) <= maxPlayers
}

// A Row is one line of a leaderboard, as players see it: the leader's rank is 1.
type Row struct {
	Rank   int64  `json:"rank"`
	Player string `json:"player"`
	Points int64  `json:"points"`
}

// A Game holds no state of its own, so any number of servers can run one.
type Game struct{ store *client.Client }

// EndMatch credits the board and all the players in one block, so nobody sees half a match. The request ID comes from the match, so it
// counts once however often and wherever it is reported: after a failure, report it again. It fails with client.ErrFrozen if the season is over.
func (g Game) EndMatch(ctx context.Context, match Match) error {
	var block []client.Command
	// A retry must send the same commands in the same order, and a map has none.
	for _, player := range slices.Sorted(maps.Keys(match.Points)) {
		points, profile, recent := match.Points[player], playerKey("profile", player), playerKey("recent", player)
		block = append(block,
			// The board comes first, since the first key is not locked. Strict lets it refuse the whole match.
			client.Command{"ZINCRTIE", boardKey(match.Season), points, player, tiebreak(match.Ended)}.Strict(),
			client.Command{"HINCRBY", profile, "matches", 1},
			client.Command{"HINCRBY", profile, "points", points},
			client.Command{"INCRBY", playerKey("wallet", player), max(points, 0)},
			client.Command{"LPUSH", recent, match.ID},
			client.Command{"LTRIM", recent, 0, recentMatches - 1})
	}
	_, err := g.store.Once(client.NewRequestID(match.Ended, match.ID)).Multi(ctx, block...)
	return err
}

// tiebreak falls with time, so that whoever reached a score first ranks higher. Its 32 bits
// of seconds leave 21 of a double's 53 for points, which is two million a season.
func tiebreak(when time.Time) float64 { return 1 - float64(when.Unix())/(1<<32) }

// Top returns the first rows of a season's board.
func (g Game) Top(ctx context.Context, season int, count int64) ([]Row, error) {
	return rows(g.store.Page(ctx, boardKey(season), 0, count))
}

// Around returns a player's row and its neighbours, or client.ErrNull if the player has no score.
func (g Game) Around(ctx context.Context, season int, player string, radius int64) ([]Row, error) {
	return rows(g.store.Around(ctx, boardKey(season), player, radius))
}

// Follow puts friend on player's friends' board.
func (g Game) Follow(ctx context.Context, player, friend string) error {
	_, err := g.store.SAdd(ctx, playerKey("friends", player), friend)
	return err
}

// FriendsBoard returns the rows of a player and their friends, best first.
func (g Game) FriendsBoard(ctx context.Context, season int, player string) ([]Row, error) {
	friends, err := g.store.SMembers(ctx, playerKey("friends", player))
	if err != nil {
		return nil, err
	}
	board, err := rows(g.store.Standings(ctx, boardKey(season), append(friends, player)...))
	slices.SortFunc(board, func(a, b Row) int { return cmp.Compare(a.Rank, b.Rank) })
	return slices.Compact(board), err
}

// Season returns the current season.
func (g Game) Season(ctx context.Context) (int, error) {
	text, err := g.store.Get(ctx, currentSeasonKey)
	if errors.Is(err, client.ErrNull) {
		return 1, nil
	}
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(text)
}

var errFutureSeason = errors.New("that season has not begun")

// EndSeason freezes a season's board, starts the next season, and returns the final podium.
// Every step can be repeated, so it is safe to run again after a failure, or twice at once.
func (g Game) EndSeason(ctx context.Context, season int) ([]Row, error) {
	// The version is read before the value, so that the SET fails if either is out of date.
	version, err := g.store.Version(ctx, currentSeasonKey)
	if err != nil {
		return nil, err
	}
	current, err := g.Season(ctx)
	if err != nil {
		return nil, err
	}
	if season > current {
		return nil, fmt.Errorf("season %d: %w", season, errFutureSeason)
	}
	if err := g.freezeBoard(ctx, season); err != nil {
		return nil, err
	}
	if season == current {
		err := g.store.IfVersion(version).Set(ctx, currentSeasonKey, season+1, 0)
		if err != nil && !errors.Is(err, client.ErrConflict) {
			return nil, err
		}
	}
	return g.Top(ctx, season, 3)
}

// nobody is the one member of a board that ended without a match. Only a key that exists can be frozen.
const nobody = ""

func (g Game) freezeBoard(ctx context.Context, season int) error {
	_, err := g.store.IfVersion(0).Do(ctx, "ZADD", boardKey(season), "-inf", nobody)
	if err == nil || errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrFrozen) {
		_, err = g.store.Freeze(ctx, boardKey(season))
	}
	return err
}

func rows(standings []client.Standing, err error) ([]Row, error) {
	standings = slices.DeleteFunc(standings, func(s client.Standing) bool { return s.Member == nobody })
	board := make([]Row, len(standings))
	for i, standing := range standings {
		board[i] = Row{Rank: standing.Rank + 1, Player: standing.Member, Points: int64(math.Floor(standing.Score))}
	}
	return board, err
}
