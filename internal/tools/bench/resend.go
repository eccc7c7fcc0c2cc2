package bench

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/tools/bench/fleet"
	"lanternfall.example/tallow/internal/tools/bench/ledger"
)

// This file plays Go clients that give up on a request and send it again at once, under the same ID, and settles what stays in doubt.

// A resender wraps a sender in the retries of an impatient game server.
type resender struct {
	sender
	count atomic.Uint64
}

func (r *resender) Resends() uint64 { return r.sender.Resends() + r.count.Load() }

func (r *resender) send(m *message, done client.Callback) {
	attempts, doubtful := 1, false
	var answered client.Callback
	answered = func(reply client.Reply, err error) {
		if err == nil {
			done(reply, nil)
			return
		}
		unknown := errors.Is(err, client.ErrUnknown)
		doubtful = doubtful || len(m.id) > 0 && unknown
		switch {
		case attempts < fleet.FewAttempts && (unknown || errors.Is(err, client.ErrUnavailable)):
			attempts++
			r.count.Add(1)
			r.sender.send(m, answered)
		case doubtful:
			done(nil, client.ErrUnknown)
		default:
			done(nil, err)
		}
	}
	r.sender.send(m, answered)
}

// isShed reports whether an error is one with which a store may answer more load than it can carry.
func isShed(err error) bool {
	return errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknown)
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
