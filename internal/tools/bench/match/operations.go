package match

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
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

// playMatch gives each player the same number of points on each board, of experience and of gold.
func (r *run) playMatch(s server) error {
	var players lineup
	var points [playersInMatch]int64
	r.popularity.draw(players[:])
	bySlot := make([]block, r.Boards, r.Boards+playersInMatch)
	for i, player := range players {
		points[i] = 1 + rand.N[int64](mostPoints)
		history := workload.Key(player, workload.History)
		for b, board := range boards[:r.Boards] {
			bySlot[b] = append(bySlot[b], client.Command{"ZINCRBY", board, points[i], workload.Name(player)})
		}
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
	r.popularity.draw(pair[:])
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
	bySlot := make([]block, r.Boards, r.Boards+playersInRead)
	for _, player := range players {
		scores, own := r.standingReads(player)
		for b, score := range scores {
			bySlot[b] = append(bySlot[b], score)
		}
		bySlot = append(bySlot, own)
	}
	numbers, err := r.send(s, "", bySlot...)
	if err != nil {
		return err
	}
	for i, player := range players {
		own := numbers[r.Boards*playersInRead+2*i:]
		seen := standing{experience: own[0], gold: own[1]}
		for b := range r.Boards {
			seen.scores[b] = numbers[b*playersInRead+i]
		}
		if !r.allows(player, seen) {
			r.note(func(result *Result) { result.Halves++ })
			break
		}
	}
	return nil
}

// get reads one player's experience, which must include every match that has been acknowledged.
func (r *run) get(s server) error {
	var player [1]workload.ID
	r.popularity.draw(player[:])
	a := &r.accounts[player[0]]
	least := a.opening.experience + a.points.Load()
	_, own := r.standingReads(player[0])
	experience, err := r.sendAlone(s, "", own[0])
	if err == nil && experience < least {
		return errStale
	}
	return err
}

var errStale = errors.New("a read has missed an acknowledged match")

// scoreOn returns the operation that scores on one board, for a member who plays no matches.
func (r *run) scoreOn(board string) func(server) error {
	const guests = 1000
	return func(s server) error {
		_, err := r.sendAlone(s, r.ids.Next(), client.Command{"ZINCRBY", board, 1, "guest:" + strconv.Itoa(rand.N(guests))})
		return err
	}
}

// sendAlone runs a command outside any block, and returns the number that it answers.
func (r *run) sendAlone(s server, id string, command client.Command) (number int64, err error) {
	answered := make(chan struct{})
	r.persist(func(done client.Callback) { s.sendAlone(id, command, done) }, func(reply client.Reply, failure error) {
		if err = failure; err == nil {
			number, err = reply.Int()
		}
		close(answered)
	})
	<-answered
	return number, err
}

// persist repeats a request until it has an outcome, or the run's patience ends.
func (r *run) persist(send func(client.Callback), done client.Callback) {
	deadline := time.Now().Add(r.patience)
	var receive client.Callback
	receive = func(reply client.Reply, err error) {
		if isTransient(err) && time.Now().Before(deadline) {
			time.AfterFunc(retryPause, func() { send(receive) })
			return
		}
		done(reply, err)
	}
	send(receive)
}

// send runs some slots' commands as one block, or as one for each slot, and returns the numbers in their replies.
func (r *run) send(s server, id string, bySlot ...block) ([]int64, error) {
	if !r.Separate {
		bySlot = []block{slices.Concat(bySlot...)}
	}
	numbers, errs := make([][]int64, len(bySlot)), make([]error, len(bySlot))
	var answered sync.WaitGroup
	answered.Add(len(bySlot))
	for i, commands := range bySlot {
		r.persist(func(done client.Callback) { s.send(id, commands, done) }, func(reply client.Reply, err error) {
			numbers[i], errs[i] = numbersIn(reply, err, len(commands))
			answered.Done()
		})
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
