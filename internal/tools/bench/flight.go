package bench

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/proto/requestid"
	"lanternfall.example/tallow/internal/tools/bench/ledger"
	"lanternfall.example/tallow/internal/tools/bench/stock"
	"lanternfall.example/tallow/internal/tools/bench/workload"
)

// A flight is an operation from its sending to its outcome. Flights are reused, since
// a collection stops lanes for milliseconds, and new memory costs a page fault.
type flight struct {
	message
	lane   *lane
	server *connection
	ticket ledger.Ticket
	node   string
	due    time.Duration
	room   workload.Room
	text   []byte // of an echo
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
	f.command, f.id = l.data.CommandIn(&f.room, op), f.id[:0]
	f.key, f.isWrite = f.command[1].(string), op.Kind.IsWrite() && !l.echo
	f.lane, f.server, f.due = l, from.borrow(), due
	f.node = cmp.Or(f.server.Primary(f.key), "no routes yet")
	if l.echo {
		f.text = appendText(f.text[:0], f.command)
		f.command, f.ticket = append(f.command[:0], "ECHO", f.text), ledger.Ticket{Operation: op}
	} else {
		f.ticket = l.checker.Begin(l.number, op)
	}
	if l.ids != nil && f.isWrite {
		f.id = l.ids.Append(f.id, requestid.Dating{Time: l.origin.Add(due).UnixMilli()})
	}
	l.unanswered.Add(1)
	l.backlog.Add(1)
	f.server.send(&f.message, f.done)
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
	if len(f.id) > 0 && errors.Is(err, client.ErrUnknown) {
		l.doubts.add(doubtfulWrite{f.ticket, string(f.id)})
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

// appendText runs a command's words together, to make an echo of about its size.
func appendText(text []byte, command []any) []byte {
	for _, word := range command {
		text = stock.AppendWord(text, word)
	}
	return text
}
