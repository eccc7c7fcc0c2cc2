package ledger

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/base/prefetch"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// Checker judges the replies of one shard as they come, and keeps its ledger.
//
// Every value only grows, so a reply must show at least what this shard had seen,
// in any reply, when the request was sent. That catches a stale read at once.
// What no single reply can prove is left to Verify.
type Checker struct {
	data workload.Dataset
	// seen is the growth that any reply has shown, and written is that shown by replies to writes.
	seen, written *tally
	board         *seenBoard
	lanes         []laneSums
	wrong         sharedFindings

	mutex  sync.Mutex // guards the lanes' exceptions
	ledger Ledger
}

// laneSums are what a lane adds to with every operation, apart from the others' in the processors' caches.
type laneSums struct {
	sent  uint64
	links [workload.WriteKinds]atomic.Uint64
	_     cpu.CacheLinePad
}

// NewChecker starts from an open ledger with its lanes still empty.
func NewChecker(data workload.Dataset, open Ledger) *Checker {
	seen, written := newTally(data), newTally(data)
	seen.mapPages()
	written.mapPages()
	board := newSeenBoard(data, seen[workload.ScoreUpdate])
	return &Checker{data: data, seen: seen, written: written, board: board, lanes: make([]laneSums, len(open.Lanes)), ledger: open}
}

// Ticket follows an operation from Begin to End.
type Ticket struct {
	workload.Operation
	lane   int
	number uint64
	floor  uint32 // the value's growth that had been seen before the operation was sent
	moment uint64 // of the board, then
}

// writtenBy maps each kind of operation to the kind of write whose value it shows.
var writtenBy = [workload.Kinds]workload.Kind{
	workload.ScoreUpdate: workload.ScoreUpdate, workload.RankRead: workload.ScoreUpdate, workload.PageRead: workload.ScoreUpdate,
	workload.AroundRead:    workload.ScoreUpdate,
	workload.ProfileUpdate: workload.ProfileUpdate, workload.ProfileRead: workload.ProfileUpdate, workload.ColdProfileRead: workload.ProfileUpdate,
	workload.WalletUpdate: workload.WalletUpdate, workload.WalletRead: workload.WalletUpdate,
	workload.FriendAdd: workload.FriendAdd, workload.FriendsRead: workload.FriendAdd, workload.ColdFriendsRead: workload.FriendAdd,
	workload.HistoryPush: workload.HistoryPush, workload.HistoryRead: workload.HistoryPush, workload.ColdHistoryRead: workload.HistoryPush,
}

// Begin enters a lane's next operation, just before it is sent. Only one
// goroutine may call it for each lane.
func (c *Checker) Begin(lane int, op workload.Operation) Ticket {
	ticket := Ticket{Operation: op, lane: lane, number: c.lanes[lane].sent}
	if readsBoard := writtenBy[op.Kind] == workload.ScoreUpdate && !op.Kind.IsWrite(); readsBoard {
		ticket.moment = c.board.rises.Load()
	} else {
		ticket.floor = c.seen[writtenBy[op.Kind]][op.Subject].Load()
	}
	c.lanes[lane].sent++
	return ticket
}

// End enters an operation's outcome. Any goroutine may call it.
func (c *Checker) End(ticket Ticket, reply client.Reply, err error) {
	if err != nil {
		c.except(ticket, err)
	} else if problem := c.check(ticket, reply); problem != nil {
		c.wrong.addf("%v of %d: %v", ticket.Kind, ticket.Subject, problem)
	}
}

// Close returns the ledger, once every operation has ended.
func (c *Checker) Close() Ledger {
	for lane := range c.lanes {
		sums := &c.lanes[lane]
		c.ledger.Lanes[lane].Sent = sums.sent
		for kind := range sums.links {
			c.ledger.Links[kind] += sums.links[kind].Load()
		}
	}
	c.ledger.Peaks, c.ledger.Wrong = findPeaks(c.seen, c.written), c.wrong.found
	c.ledger.Closed = true
	return c.ledger
}

func (c *Checker) except(ticket Ticket, err error) {
	if !ticket.Kind.IsWrite() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lane := &c.ledger.Lanes[ticket.lane]
	if errors.Is(err, client.ErrUnknown) {
		lane.Doubtful = append(lane.Doubtful, ticket.number)
	} else {
		lane.Refused = append(lane.Refused, ticket.number)
	}
}

func (c *Checker) check(ticket Ticket, reply client.Reply) error {
	switch ticket.Kind {
	case workload.ScoreUpdate, workload.ProfileUpdate, workload.WalletUpdate, workload.HistoryPush:
		return c.checkIncrement(ticket, reply)
	case workload.FriendAdd:
		return c.checkFriendAdd(ticket, reply)
	case workload.RankRead:
		return c.checkRank(ticket, reply)
	case workload.PageRead:
		return c.checkPage(ticket, reply)
	case workload.AroundRead:
		return c.checkAround(ticket, reply)
	case workload.ProfileRead, workload.ColdProfileRead:
		experience, err := decodeProfile(c.data, ticket.Subject, reply)
		return errors.Join(err, c.checkFresh(ticket, experience))
	case workload.WalletRead:
		coins, err := reply.Int()
		return errors.Join(err, c.checkFresh(ticket, coins))
	case workload.FriendsRead, workload.ColdFriendsRead:
		return c.checkFriends(ticket, reply)
	default:
		return c.checkHistory(ticket, reply)
	}
}

// checkFresh judges a value that was current at some time after the ticket was issued.
func (c *Checker) checkFresh(ticket Ticket, value int64) error {
	if least := loaded(c.data, writtenBy[ticket.Kind], ticket.Subject) + int64(ticket.floor); value < least {
		return fmt.Errorf("saw %d after %d was acknowledged", value, least)
	}
	c.see(writtenBy[ticket.Kind], ticket.Subject, value)
	return nil
}

// see makes a value the floor of later replies.
func (c *Checker) see(kind workload.Kind, subject workload.ID, value int64) {
	if kind == workload.ScoreUpdate {
		c.board.raise(standing{subject, value})
	} else {
		c.seen.raise(kind, subject, growthOf(value, loaded(c.data, kind, subject)))
	}
}

func (c *Checker) checkIncrement(ticket Ticket, reply client.Reply) error {
	prefetch.Value(&c.written[ticket.Kind][ticket.Subject])
	after, err := reply.Int()
	if err != nil {
		return err
	}
	before := after - amount(ticket.Operation)
	c.lanes[ticket.lane].links[ticket.Kind].Add(link(ticket.Subject, after) - link(ticket.Subject, before))
	if err := c.checkFresh(ticket, before); err != nil {
		return err
	}
	c.see(ticket.Kind, ticket.Subject, after)
	c.written.raise(ticket.Kind, ticket.Subject, growthOf(after, loaded(c.data, ticket.Kind, ticket.Subject)))
	return nil
}

// checkFriendAdd links a friend when told that it is new, as must happen exactly once.
func (c *Checker) checkFriendAdd(ticket Ticket, reply client.Reply) error {
	added, err := reply.Int()
	known := (workload.FriendSet(ticket.floor)|workload.LoadedFriends)&(1<<ticket.Value) != 0
	if err != nil || added != 0 && (added != 1 || known) {
		return fmt.Errorf("got %v for friend %d", reply, ticket.Value)
	}
	c.lanes[ticket.lane].links[ticket.Kind].Add(uint64(added) * link(ticket.Subject, int64(ticket.Value)))
	c.seen.apply(ticket.Operation)
	c.written.apply(ticket.Operation)
	return nil
}

func (c *Checker) checkRank(ticket Ticket, reply client.Reply) error {
	rank, score, err := decodeRank(reply)
	if err != nil {
		return err
	}
	return c.checkStanding(ticket, rank, standing{ticket.Subject, score})
}

func (c *Checker) checkPage(ticket Ticket, reply client.Reply) error {
	var scratch [workload.PageSize]standing
	page, err := decodePage(scratch[:0], c.data, reply, workload.PageSize)
	return errors.Join(err, c.checkRows(ticket, int64(ticket.Subject), page))
}

func (c *Checker) checkAround(ticket Ticket, reply client.Reply) error {
	var scratch [2*workload.Radius + 1]standing
	first, page, err := decodeAround(scratch[:0], c.data, ticket.Subject, reply)
	return errors.Join(err, c.checkRows(ticket, first, page))
}

func (c *Checker) checkRows(ticket Ticket, first int64, page []standing) error {
	for _, entry := range page {
		prefetch.SharedValue(&c.board.growth[entry.member])
	}
	for i, entry := range page {
		if err := c.checkStanding(ticket, first+int64(i), entry); err != nil {
			return err
		}
	}
	return nil
}

func (c *Checker) checkStanding(ticket Ticket, rank int64, s standing) error {
	err := c.board.check(ticket.moment, rank, s)
	if err == nil {
		c.board.raise(s)
	}
	return err
}

func (c *Checker) checkFriends(ticket Ticket, reply client.Reply) error {
	friends, err := decodeFriends(c.data, ticket.Subject, reply)
	if err != nil {
		return err
	}
	if missing := (workload.FriendSet(ticket.floor) | workload.LoadedFriends) &^ friends; missing != 0 {
		return fmt.Errorf("acknowledged friends %#x are missing", missing)
	}
	c.seen[workload.FriendAdd][ticket.Subject].Or(uint32(friends &^ workload.LoadedFriends))
	return nil
}

func (c *Checker) checkHistory(ticket Ticket, reply client.Reply) error {
	var scratch [workload.PageSize]uint64
	tags, err := decodeHistory(scratch[:0], c.data, ticket.Subject, reply)
	if err != nil {
		return err
	}
	pushed, err := countPushed(c.data.MatchesOf(ticket.Subject), tags)
	if err != nil {
		return err
	}
	if pushed < min(int(ticket.floor), workload.PageSize) || len(tags) != min(pushed+c.data.MatchesOf(ticket.Subject), workload.PageSize) {
		return fmt.Errorf("saw %d matches, %d of them new, after %d were acknowledged", len(tags), pushed, ticket.floor)
	}
	c.seen.raise(workload.HistoryPush, ticket.Subject, uint32(pushed))
	return nil
}
