package driver

import (
	"cmp"

	turns "lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A caller sends a failed request again. So when the client gives up on one of a stream,
// it gives up on those behind it too, which would otherwise take effect before it.

const errOutOfTurn = Error(command.ErrOutOfTurn)

// InTurn is for a gateway, which may pass on a command some time after its client has sent it.
// The stream then refuses the request if it has given up on one that the turn follows.
// Such streams also take turns on a crowded connection, and a request's Timeout begins again as the one before it is served.
func (c Caller) InTurn(turn turns.Turn) Caller {
	c.turn, c.takesTurns = turn, true
	return c
}

// SeesOutage is for a gateway. It reports whether a node has failed this client, or two have left a probe unanswered,
// within two Timeouts. A partition that is merely busy does neither.
func (c *Client) SeesOutage() bool {
	c.mu.Lock()
	defer c.unlock()
	return now() < c.troubledUntil
}

func (c *Client) noteTrouble(now instant) { c.troubledUntil = now + 2*c.options.Timeout }

// firstTurn returns the turn of the first of some requests that are all sent before any has its outcome.
func firstTurn() turns.Turn { return turns.Turn{Refusals: new(turns.Refusals), Number: 1, Since: 1} }

// giveUp ends a request with cause, and the rest of its stream with theirs. Those in flight are refused by the node,
// whose word is awaited. If the request is itself in flight, they are left in doubt, unless they take data.
func (q *partitionQueue) giveUp(r *request, cause, theirs error) {
	if r.stream != noStream {
		q.doomFrom(r, theirs, r.inFlight)
	}
	q.end(r, cause)
}

// doomFrom keeps a request and the rest of its stream from being sent, or sent again. All behind a doomed one are doomed already.
func (q *partitionQueue) doomFrom(first *request, doom error, abandon bool) {
	for r := range (&requestList{head: first}).all {
		switch {
		case r.stream != first.stream:
			continue
		case r.doom != nil:
			return
		}
		r.doom, q.hasDoomed = doom, true
		r.turn.NoteRefusalIn(clustermap.PartitionID(q.partition), 0)
		if abandon && r.inFlight && !r.taking.Takes {
			q.abandon(r)
		}
	}
}

// dropDoomed ends the requests that follow one which was given up, unless they are in flight.
func (q *partitionQueue) dropDoomed() {
	q.hasDoomed = false
	for r := range q.requests.all {
		if r.doom != nil && !r.inFlight {
			q.end(r, cmp.Or(r.ctx.Err(), r.doom))
		}
	}
}
