package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/client/driver"
	"lanternfall.example/tallow/internal/copies"
	"lanternfall.example/tallow/internal/data/changes"
	"lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

const (
	board = "bench:board"
	// connections is an edge's share of the event's game servers.
	connections = 100
	// mostUnderWay is where an edge stops taking requests, so that too high a rate shows the highest and not a collapse.
	mostUnderWay = 512
)

// An edge has a real follower, which decides when to pull, but no members. A read is only the time of its arrival.
type edge struct {
	client   *driver.Client
	stream   driver.Caller
	turn     call.Turn
	follower copies.Follower[time.Duration]
	places   [connections]copies.Place
	hasLeft  *atomic.Bool
	underWay int
	*tally

	mutex   sync.Mutex
	replies []func()
}

// A tally is what some edges have seen.
type tally struct {
	updates, reads     []time.Duration
	pulls, pulledBytes int
	failures           int
	firstFailure       error
}

func (t *tally) fail(err error) {
	if t.failures++; t.firstFailure == nil {
		t.firstFailure = err
	}
}

var began = time.Now()

func clock() time.Duration { return time.Since(began) }

func dialEdge(seed string, gap time.Duration) (*edge, error) {
	client, err := driver.Dial(context.Background(), driver.Options{Seeds: []string{seed}})
	if err != nil {
		return nil, err
	}
	client.SpaceBatches(map[string]time.Duration{client.Primary(board): gap})
	e := &edge{client: client, hasLeft: new(atomic.Bool), tally: new(tally)}
	e.follower.Chain = rand.Uint32()
	return e, nil
}

// post has the edge's own goroutine take a reply.
func (e *edge) post(take func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.replies = append(e.replies, take)
}

// poll takes the replies that have come, and sends a pull if one is due.
func (e *edge) poll(now time.Duration) {
	e.mutex.Lock()
	replies := e.replies
	e.replies = nil
	e.mutex.Unlock()
	for _, take := range replies {
		take()
	}
	if due, isWanted := e.follower.Due(now); isWanted && due <= now {
		e.pull(e.follower.Pull(now))
	}
}

// submit takes a burst on one connection.
func (e *edge) submit(burst []workload.Operation, now time.Duration) {
	place := &e.places[rand.N(connections)]
	for _, op := range burst {
		if op.Kind.IsWrite() {
			e.update(op, place, now)
		} else {
			e.follower.Arrive(now, place, !e.hasLeft.Load(), now)
		}
	}
}

func (e *edge) update(op workload.Operation, place *copies.Place, now time.Duration) {
	caller := e.client.Caller
	if !*direct {
		caller = e.joinStream(place, now)
	}
	e.underWay++
	caller.Send(context.Background(), driver.Callback(func(_ driver.Reply, err error) {
		at := clock()
		e.post(func() {
			if e.underWay, e.updates = e.underWay-1, append(e.updates, at-now); !*direct {
				e.follower.Wrote(err != nil, at)
			}
			if err != nil {
				e.fail(err)
			}
		})
	}), "zincrby", board, int(op.Value), workload.Name(op.Subject))
}

func (e *edge) joinStream(place *copies.Place, now time.Duration) driver.Caller {
	isFirst, mark, hasMark := e.follower.Write(place, now)
	if isFirst {
		e.stream, e.turn = e.client.Stream().ForMany(), call.Turn{Refusals: new(call.Refusals), Since: 1, Patient: true}
	}
	if hasMark {
		e.pull(mark, true)
	}
	return e.nextInStream()
}

func (e *edge) nextInStream() driver.Caller {
	e.turn.Number++
	return e.stream.InTurn(e.turn)
}

func (e *edge) pull(cursor changes.Cursor, isMark bool) {
	version, ticket := strconv.FormatUint(cursor.Version, 10), strconv.FormatUint(uint64(cursor.Ticket), 10)
	done := driver.Callback(func(reply driver.Reply, err error) {
		at, reply := clock(), reply.Clone()
		e.post(func() { e.receive(cursor, reply, err, at) })
	})
	if e.hasLeft = new(atomic.Bool); isMark {
		e.nextInStream().NoteLeaving(e.hasLeft).SendMark(done, board, version, ticket)
	} else {
		e.client.NoteLeaving(e.hasLeft).Send(context.Background(), done, command.ZChanges.Name, board, version, ticket)
	}
}

func (e *edge) receive(cursor changes.Cursor, reply driver.Reply, err error, now time.Duration) {
	var pull changes.Pull
	if err == nil {
		encoded, _ := reply.Bytes()
		pull, err = changes.ParsePull(encoded)
	}
	if err != nil {
		e.fail(err)
		e.follower.Fail(cursor.Ticket, now, nil)
		return
	}
	e.pulls, e.pulledBytes = e.pulls+1, e.pulledBytes+len(pull.List)
	for _, batch := range e.follower.Receive(cursor.Ticket, &pull, now, nil) {
		if cursor.Version != 0 && (batch.Pull == nil || batch.Pull.Kind > changes.Partial) {
			e.fail(fmt.Errorf("a copy could not follow from version %d", cursor.Version))
		}
		for _, arrivedAt := range batch.Reads {
			e.reads = append(e.reads, now-arrivedAt)
		}
	}
}
