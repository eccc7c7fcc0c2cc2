package bench

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/tools/bench/ledger"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// A flight is an operation from its sending to its outcome. Flights are reused, since
// a collection stops lanes for milliseconds, and new memory costs a page fault.
type flight struct {
	lane     *lane
	server   *connection
	ticket   ledger.Ticket
	node, id string
	due      time.Duration
	room     workload.Room
	// done is end, bound once.
	done client.Callback
}

var flights sync.Pool

func newFlight() *flight {
	f, reused := flights.Get().(*flight)
	if !reused {
		f = new(flight)
		f.done = f.end
	}
	return f
}

// send ignores cancellation, so that an interrupted run still learns every outcome.
func (l *lane) send(from *gameServer, op workload.Operation, due time.Duration) {
	f := newFlight()
	command := l.data.CommandIn(&f.room, op)
	key := command[1].(string)
	f.lane, f.server, f.due, f.id = l, from.borrow(), due, ""
	f.node = cmp.Or(f.server.Primary(key), "no routes yet")
	if l.echo {
		command, f.ticket = []any{"ECHO", asText(command)}, ledger.Ticket{Operation: op}
	} else {
		f.ticket = l.checker.Begin(l.number, op)
	}
	if l.ids != nil && op.Kind.IsWrite() && !l.echo {
		f.id = l.ids.Next()
	}
	l.unanswered.Add(1)
	l.backlog.Add(1)
	f.server.send(key, f.id, command, f.done)
}

func (f *flight) end(reply client.Reply, err error) {
	l := f.lane
	now := l.now()
	l.probe.Ended(f.ticket.Kind, f.node, f.due, now, err)
	if l.maxP99 > 0 && f.due >= 0 && now-f.due > l.maxP99 {
		l.slow.Add(1)
	}
	if err != nil && !isShed(err) {
		l.faults.Add(1)
	}
	if f.id != "" && errors.Is(err, client.ErrUnknown) {
		l.doubts.add(doubtfulWrite{f.ticket, f.id})
	} else if !l.echo {
		l.checker.End(f.ticket, reply, err)
	}
	if l.window != nil {
		<-l.window
	}
	f.server.inUse.Done()
	flights.Put(f)
	l.backlog.Add(-1)
	l.unanswered.Done()
}

// asText runs a command's words together, to make an echo of about its size.
func asText(command []any) []byte {
	text := make([]byte, 0, 256)
	for _, word := range command {
		if bytes, isBytes := word.([]byte); isBytes {
			text = append(text, bytes...)
		} else {
			text = fmt.Append(text, word)
		}
	}
	return text
}
