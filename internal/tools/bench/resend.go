package bench

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/resp"
	"lanternfall.example/tallow/internal/tools/bench/ledger"
	"lanternfall.example/tallow/internal/tools/bench/stock"
)

// This file plays game servers that give up on a request and send it again at once, under the same ID.

// maxAttempts is how often go-redis sends a request by default.
const maxAttempts = 4

// A sender is a game server's client.
type sender interface {
	Primary(key string) string
	Connect(context.Context) error
	Close() error
	// send starts a command whose first key is given. The ID is that of a write, or empty.
	send(key, id string, command []any, done client.Callback)
	resends() uint64
}

// goSender is Tallow's own client, which retries by itself.
type goSender struct{ *client.Client }

func (s goSender) send(key, id string, command []any, done client.Callback) {
	caller := s.At(key)
	if id != "" {
		caller = caller.Once(id)
	}
	caller.Send(context.Background(), done, command...)
}

func (s goSender) resends() uint64 { return s.Stats().Resends }

type stockSender struct{ *stock.Client }

func (s stockSender) send(key, id string, command []any, done client.Callback) {
	var room [512]byte
	var wire []byte
	if id == "" {
		wire = resp.AppendCommandHeader(room[:0], len(command))
	} else {
		wire = resp.AppendCommandHeader(room[:0], len(command)+2)
		wire = resp.AppendArgument(resp.AppendArgument(wire, "ONCE"), id)
	}
	for _, word := range command {
		wire = stock.AppendWord(wire, word)
	}
	s.Send(key, wire, done)
}

func (stockSender) resends() uint64 { return 0 }

// A resender wraps a sender in the retries of an impatient game server.
type resender struct {
	sender
	// afterRefusals is for a client with no retries of its own. Another has spent its own by then.
	afterRefusals bool
	count         atomic.Uint64
}

func (r *resender) resends() uint64 { return r.sender.resends() + r.count.Load() }

func (r *resender) send(key, id string, command []any, done client.Callback) {
	attempts, doubtful := 1, false
	var answered client.Callback
	answered = func(reply client.Reply, err error) {
		if err == nil {
			done(reply, nil)
			return
		}
		doubtful = doubtful || id != "" && leavesDoubt(err)
		switch {
		case attempts < maxAttempts && r.retries(err):
			attempts++
			r.count.Add(1)
			r.sender.send(key, id, command, answered)
		case doubtful:
			done(nil, client.ErrUnknown)
		default:
			done(nil, err)
		}
	}
	r.sender.send(key, id, command, answered)
}

func (r *resender) retries(err error) bool {
	if leavesDoubt(err) || errors.Is(err, client.ErrUnavailable) {
		return true
	}
	return r.afterRefusals && (errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.Error("MOVED")))
}

func leavesDoubt(err error) bool {
	return errors.Is(err, stock.ErrNoReply) || errors.Is(err, client.ErrUnknown)
}

// isShed reports whether an error is one with which a store may answer more load than it can carry.
func isShed(err error) bool {
	return errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable) || leavesDoubt(err)
}

// A doubtfulWrite is one whose game server never learned its outcome.
type doubtfulWrite struct {
	ticket ledger.Ticket
	id     string
}

// doubts gathers the doubtful writes of a run.
type doubts struct {
	mutex  sync.Mutex
	writes []doubtfulWrite
}

func (d *doubts) add(write doubtfulWrite) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.writes = append(d.writes, write)
}

// settle sends each doubtful write once more under its ID, patiently. It has then run
// exactly once, whatever became of the earlier attempts, and its reply enters the ledger.
func (s *Session) settle(writes []doubtfulWrite, commandOf func(ledger.Ticket) []any, checker *ledger.Checker) {
	const depth = 1024
	window := make(chan struct{}, depth)
	var answered sync.WaitGroup
	var failed atomic.Bool
	for _, write := range writes {
		if failed.Load() {
			checker.End(write.ticket, nil, client.ErrUnknown)
			continue
		}
		window <- struct{}{}
		answered.Add(1)
		s.store.Once(write.id).Send(context.Background(), func(reply client.Reply, err error) {
			if err != nil {
				failed.Store(true)
				err = client.ErrUnknown // a refusal says nothing of the earlier attempts
			}
			checker.End(write.ticket, reply, err)
			<-window
			answered.Done()
		}, commandOf(write.ticket)...)
	}
	answered.Wait()
}
