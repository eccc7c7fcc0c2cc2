package driver

import (
	"cmp"

	"lanternfall.example/tallow/internal/base/broken"
	turns "lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
)

// A caller may send a failed request again. So when the client gives up on a request of a stream,
// it aborts those behind it too, which would otherwise take effect before that retry.

const errOutOfTurn = Error(command.ErrOutOfTurn)

// InTurn is for a gateway, which may pass on a command some time after its client has sent it.
// The stream then refuses the request if it has given up on one that the turn follows.
// Such streams also take turns on a crowded connection, and a request's Timeout begins again as the one before it is served.
func (c Caller) InTurn(turn turns.Turn) Caller {
	c.turn, c.mode = turn, forwarded
	return c
}

// AsPatientAs is for the parts of a gateway's command, which have no turns of their own. An overload treats them like that command.
func (c Caller) AsPatientAs(whole turns.Turn) Caller {
	c.turn.Patient = whole.Patient
	return c
}

// ForRun is for an edge, to which another client sends its runs on one connection. It returns a stream of its own for the run
// that began with some command. Resent says that the request repeats one whose reply that client has lost.
func (c Caller) ForRun(first uint64, resent bool) Caller {
	const runStreams = 1 << 46                     // above all that Client.Stream gives
	const spread = 0x9e3779b97f4a7c15 % runStreams // two runs that get the same would only wait for each other
	c.stream, c.resent = runStreams+(c.stream*spread+streamID(first))%runStreams, resent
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

// giveUp ends a request with one cause, and the rest of its stream with another. If a node has refused the request, it also refuses
// those in flight behind it, and their refusals are awaited. If the request is still in flight, they are left in doubt with it.
func (q *partitionQueue) giveUp(r *request, cause, theirs error) {
	if r.stream != noStream && !broken.Rule("D3 a stream goes on behind a request that is given up") {
		q.abortFrom(r, theirs, r.state == inFlight)
	}
	q.end(r, cause)
}

// abortFrom keeps a request and the rest of its stream from being sent, or sent again. All behind an aborted one are aborted already.
// If abandon is set, their attempts are no longer awaited, except those of pops.
func (q *partitionQueue) abortFrom(first *request, cause error, abandon bool) {
	for r := range (&requestList{head: first}).all {
		switch {
		case r.stream != first.stream:
			continue
		case r.abortCause != nil:
			return
		}
		r.abortCause, q.hasAborted = cause, true
		r.turn.NoteRefusalIn(clustermap.PartitionID(q.partition), 0)
		if abandon && r.state == inFlight && !r.taking.Takes {
			q.abandon(r)
		}
	}
}

// isBehindAborted reports whether the request before a new one in its stream has been aborted, and has not ended yet.
// A preflight does not count. It can outlive its pop, whose caller has its error by then, and may be sending something new.
func (r *request) isBehindAborted() bool {
	earlier := r.prev
	for earlier != nil && earlier.kind == preflight {
		earlier = earlier.prev
	}
	return earlier != nil && earlier.abortCause != nil && earlier.stream == r.stream
}

// dropAborted ends the requests that follow one which was given up, unless they are in flight.
func (q *partitionQueue) dropAborted() {
	q.hasAborted = false
	for r := range q.requests.all {
		if r.abortCause != nil && r.state != inFlight {
			q.end(r, cmp.Or(r.ctx.Err(), r.abortCause))
		}
	}
}
