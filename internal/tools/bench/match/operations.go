package match

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/tools/bench/stock"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

const (
	playersInMatch = 10
	mostPoints     = 50
	// playersInRead is how many of a match's players a reader looks at.
	playersInRead = 2
	// retryPause follows a refusal, or an attempt whose outcome is unknown.
	retryPause = 20 * time.Millisecond
)

type (
	lineup [playersInMatch]workload.ID
	block  = []client.Command
)

// drawPlayers fills a list with different players.
func (r *run) drawPlayers(players []workload.ID) {
	for filled := 0; filled < len(players); {
		players[filled] = workload.ID(rand.N(r.data.Players))
		if !slices.Contains(players[:filled], players[filled]) {
			filled++
		}
	}
}

// playMatch gives each player the same number of points on the board, of experience and of gold.
func (r *run) playMatch(s server) error {
	var players lineup
	var points [playersInMatch]int64
	r.drawPlayers(players[:])
	bySlot := make([]block, 1, 1+playersInMatch)
	for i, player := range players {
		points[i] = 1 + rand.N[int64](mostPoints)
		history := workload.Key(player, workload.History)
		bySlot[0] = append(bySlot[0], client.Command{"ZINCRBY", workload.BoardKey, points[i], workload.Name(player)})
		bySlot = append(bySlot, block{
			{"HINCRBY", workload.Key(player, workload.Profile), workload.ExperienceField, points[i]},
			{"INCRBY", workload.Key(player, workload.Wallet), points[i]},
			{"LPUSH", history, r.data.Match(player, rand.Uint64())},
			{"LTRIM", history, 0, r.data.Matches - 1},
		})
	}
	r.latest.Store(&players)
	if _, err := r.send(s, r.ids.Next(), bySlot...); err != nil {
		return err
	}
	for i, player := range players {
		r.accounts[player].points.Add(points[i])
	}
	return nil
}

// trade pays a price that is often more than the buyer has. The version keeps two trades from spending the same gold.
func (r *run) trade(s server) error {
	var pair [2]workload.ID
	r.drawPlayers(pair[:])
	buyer, seller := workload.Key(pair[0], workload.Wallet), workload.Key(pair[1], workload.Wallet)
	wallet, err := r.send(s, "", block{{"VERSION", buyer}, {"GET", buyer}})
	if err != nil {
		return err
	}
	version, price := wallet[0], min(wallet[1], 1+rand.N[int64](2*workload.LoadedCoins))
	id, pay, collect := r.ids.Next(), block{{"IFVERSION", version, "DECRBY", buyer, price}}, block{{"INCRBY", seller, price}}
	if !r.Separate {
		_, err = r.send(s, id, pay, collect)
	} else if _, err = r.send(s, id, pay); err == nil {
		_, err = r.send(s, id, collect)
	}
	if errors.Is(err, client.ErrConflict) {
		r.note(func(result *Result) { result.Conflicts++ })
		return nil
	}
	if err == nil {
		r.accounts[pair[0]].traded.Add(-price)
		r.accounts[pair[1]].traded.Add(price)
	}
	return err
}

// readMatch looks at some players of the latest match, which is most likely under way.
func (r *run) readMatch(s server) error {
	players := cmp.Or(r.latest.Load(), &lineup{0, 1})[:playersInRead]
	bySlot := make([]block, 1, 1+playersInRead)
	for _, player := range players {
		score, own := standingReads(player)
		bySlot[0], bySlot = append(bySlot[0], score), append(bySlot, own)
	}
	numbers, err := r.send(s, "", bySlot...)
	if err != nil {
		return err
	}
	for i, player := range players {
		own := numbers[playersInRead+2*i:]
		if seen := (standing{numbers[i], own[0], own[1]}); !r.accounts[player].allows(seen) {
			r.note(func(result *Result) { result.Halves++ })
			break
		}
	}
	return nil
}

// send runs some slots' commands as one block, or as one for each slot, and returns the numbers in their replies.
func (r *run) send(s server, id string, bySlot ...block) ([]int64, error) {
	if !r.Separate {
		bySlot = []block{slices.Concat(bySlot...)}
	}
	numbers, errs := make([][]int64, len(bySlot)), make([]error, len(bySlot))
	var answered sync.WaitGroup
	answered.Add(len(bySlot))
	deadline := time.Now().Add(r.patience)
	for i, commands := range bySlot {
		var done client.Callback
		done = func(reply client.Reply, err error) {
			if isTransient(err) && time.Now().Before(deadline) {
				time.AfterFunc(retryPause, func() { s.send(id, commands, done) })
				return
			}
			numbers[i], errs[i] = numbersIn(reply, err, len(commands))
			answered.Done()
		}
		s.send(id, commands, done)
	}
	answered.Wait()
	return slices.Concat(numbers...), cmp.Or(errs...)
}

func isTransient(err error) bool {
	return errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknown) || errors.Is(err, stock.ErrNoReply)
}

var errWrongLength = errors.New("a block's reply does not have an element for each command")

// numbersIn reads the reply of a block. OK counts as 0.
func numbersIn(reply client.Reply, err error, count int) ([]int64, error) {
	if err != nil || reply.Len() != count {
		return nil, cmp.Or(err, errWrongLength)
	}
	numbers := make([]int64, count)
	for i, element := range reply.All() {
		if string(element) == "+OK\r\n" {
			continue
		}
		if numbers[i], err = element.Int(); err != nil {
			return nil, err
		}
	}
	return numbers, nil
}
