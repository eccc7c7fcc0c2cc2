package driver

import (
	"errors"
	"strconv"
	"time"

	"lanternfall.example/tallow/internal/proto/resp"
)

// A node answers a request whose reply is long with the error LONG, and hands that out piece by piece on
// request. So the reply holds up nothing else on the connection, and comes no faster than it is used.

const errLong Error = "LONG"

var errLostReply = errors.New("tallow: the connection was lost in the middle of a long reply")

// A LongReply is a reply that is still at its node, as of the moment that its command ran. A Caller
// made by InPieces gets one as its error, and must read it to its end or close it.
// A Stream's later writes to that partition wait for the end of a read, and fail if it breaks off or is closed.
type LongReply struct {
	conn *conn
	tag  string
	// abandoned says that the request for which it was being gathered has moved on.
	abandoned bool
	// start is what has been gathered, and counts in Client.gathered.
	start []byte
	// write is set if the reply is stored under a request ID, and so can be asked for again.
	write *storedWrite
	// holds is the queue whose writes wait for the end of this read, or zero.
	holds queueKey
	// hasIDCarrier holds until the first bytes have been handed over.
	hasIDCarrier bool
	// heartbeat runs from when the caller has the reply until that ends.
	heartbeat *time.Timer
}

func (*LongReply) Error() string { return "tallow: the reply must be read in pieces" }

// InPieces returns a Caller whose long replies end in a *LongReply, rather than being gathered in memory.
// That holds for those over 4 MiB, and for shorter ones while the client holds 16 MiB of such replies.
func (c Caller) InPieces() Caller {
	c.inPieces = true
	return c
}

// Next passes done the next piece of the reply in wire form, which may be empty, or else an error. After an error,
// or once more is false, the reply has ended. Done must neither block nor use the client, and must copy what it keeps.
func (l *LongReply) Next(done func(piece []byte, more bool, err error)) {
	l.conn.client.mu.Lock()
	defer l.conn.client.unlock()
	if l.hasIDCarrier {
		done = l.droppingIDCarrier(done)
	}
	done = l.noting(done)
	if l.write != nil {
		done = l.resuming(done)
	}
	if start := l.start; start != nil {
		l.dropStart()
		done(start, true, nil)
		return
	}
	l.next(l.watching(done))
}

// longReadPatience is how long the node of a read in pieces may be silent. Unlike a write's reply, that can't go on elsewhere.
const longReadPatience = 30 * time.Second

// watching returns what takes a piece in place of done, and ends the connection if the node falls silent first. No queue
// has the request any more. It counts looks and not time, since this process may be the one that is short of CPU.
func (l *LongReply) watching(done func([]byte, bool, error)) func([]byte, bool, error) {
	const looks = 4
	c, patience := l.conn, longReadPatience
	if l.write != nil {
		patience = c.client.options.patience()
	}
	var timer *time.Timer
	heard, quietLooks, answered := c.heard, 0, false
	timer = c.client.after(patience/looks, func() {
		if quietLooks++; c.heard != heard {
			heard, quietLooks = c.heard, 0
		}
		switch {
		case answered || c.failed:
		case quietLooks > looks:
			c.fail(errSilent)
		default:
			c.ping()
			timer.Reset(patience / looks)
		}
	})
	return func(piece []byte, more bool, err error) {
		answered = true
		timer.Stop()
		done(piece, more, err)
	}
}

func (l *LongReply) next(done func(piece []byte, more bool, err error)) {
	if l.conn.failed {
		done(nil, false, errLostReply)
		return
	}
	l.conn.ask(resp.AppendCommand(nil, "TALLOW", "MORE", l.tag), func(reply Reply, err error) {
		piece, _ := reply.Bytes()
		done(piece, err == nil && !reply.IsNull(), err)
	})
}

// Close lets the node forget the rest.
func (l *LongReply) Close() {
	l.conn.client.mu.Lock()
	defer l.conn.client.unlock()
	l.stopHeartbeat()
	l.close()
	l.notePiece(false, true)
}

// heartbeatInterval is well within the two minutes after which a node drops the long replies of a silent client.
const heartbeatInterval = 20 * time.Second

// startHeartbeat keeps the reply alive at its node, however long the caller leaves it waiting.
func (l *LongReply) startHeartbeat() {
	l.heartbeat = l.conn.client.after(heartbeatInterval, func() {
		if l.heartbeat == nil {
			return
		}
		if !l.conn.failed && now()-l.conn.heard >= heartbeatInterval {
			l.conn.ping()
		}
		l.startHeartbeat()
	})
}

func (l *LongReply) stopHeartbeat() {
	if l.heartbeat != nil {
		l.heartbeat.Stop()
		l.heartbeat = nil
	}
}

// noting returns what takes each piece in place of done.
func (l *LongReply) noting(done func([]byte, bool, error)) func([]byte, bool, error) {
	return func(piece []byte, more bool, err error) {
		if !more {
			l.stopHeartbeat()
		}
		done(piece, more, err)
		l.notePiece(more, err != nil)
	}
}

func (l *LongReply) close() {
	l.dropStart()
	if !l.conn.failed {
		l.conn.ask(resp.AppendCommand(nil, "TALLOW", "CANCEL", l.tag), ignoreReply)
	}
}

func isLong(err error) bool { return errors.Is(err, errLong) }

// takeLong handles a LONG. The request is nil if it has been abandoned.
func (c *conn) takeLong(r *request, tag int) {
	long := &LongReply{conn: c, tag: strconv.Itoa(tag)}
	if r == nil {
		long.close()
		return
	}
	r.attempt.gathering, r.replyOffered = long, true
	c.gatherers.waiting = append(c.gatherers.waiting, gatherer{long, r})
	c.startGatherers()
}

// mostGatherers bounds the replies that a connection fetches at once. Each holds a piece here and another at its node.
const mostGatherers = 32

type gatherer struct {
	long    *LongReply
	request *request
}

type gatherers struct {
	active  int
	waiting []gatherer
}

// startGatherers follows the arrival of a long reply, or of a piece.
func (c *conn) startGatherers() {
	for g := &c.gatherers; len(g.waiting) > 0 && g.active < mostGatherers; {
		next := g.waiting[0]
		g.waiting[0], g.waiting = gatherer{}, g.waiting[1:]
		if !next.long.abandoned {
			next.long.gather(next.request)
		}
	}
}

// Even for a caller that takes pieces, a reply is gathered up to gatheredBytes: until the caller has been given
// any, a lost node costs only another attempt. All of a client's such replies hold allGatheredBytes at most.
const gatheredBytes, allGatheredBytes = 4 << 20, 16 << 20

// gather adds the remaining pieces to start, while the request stays in flight.
func (l *LongReply) gather(r *request) {
	c := l.conn.client
	switch {
	case r.queue.mustRunAgain(r):
		r.stopGathering()
		r.queue.answer(r, nil, nil, l.conn.heard)
	case r.inPieces && (len(l.start) >= gatheredBytes || c.gathered >= allGatheredBytes):
		r.attempt.gathering = nil
		r.queue.answer(r, nil, l, l.conn.heard)
	default:
		l.conn.gatherers.active++
		l.next(func(piece []byte, more bool, err error) {
			l.conn.gatherers.active--
			l.takePiece(r, piece, more, err)
			l.conn.startGatherers()
		})
	}
}

// handOver readies the reply for the caller of a request that is still in its queue.
func (l *LongReply) handOver(r *request) {
	if r.isWrite() && r.idKind != noID {
		l.write = storedWriteOf(r)
	}
	// A read under a request ID is not stored if it is too long.
	if (l.write == nil || r.access != changesKeys) && r.stream != noStream && r.returnsData() {
		l.holdWrites(r.queue)
	}
	l.startHeartbeat()
}

func (l *LongReply) takePiece(r *request, piece []byte, more bool, err error) {
	if l.abandoned {
		return
	}
	if more {
		l.start = append(l.start, piece...)
		l.conn.client.gathered += len(piece)
		r.queue.noteProgress(l.conn.heard)
		l.gather(r)
		return
	}
	switch { // either error leads to another attempt
	case err != nil && r.isWrite():
		err = ErrUnknown + Error(" the write's reply was lost: "+err.Error())
	case err != nil:
		err = ErrOverloaded + Error(" the read's reply was lost: "+err.Error())
	}
	whole := l.start
	r.attempt.gathering = nil
	l.dropStart()
	l.conn.conclude(r, whole, err)
}

func (l *LongReply) dropStart() {
	l.conn.client.gathered -= len(l.start)
	l.start = nil
}

// stopGathering drops the pieces of a request's reply, if it has any.
func (r *request) stopGathering() {
	if long := r.attempt.gathering; long != nil {
		r.attempt.gathering, long.abandoned = nil, true
		long.close()
	}
}

// keptReplyBytes is the longest reply that is not worth an entry in the log to remove.
const keptReplyBytes = 4 << 10

// releaseReply tells the partition that it need not keep a write's reply. Only
// this client knows the request ID, and it has the reply, so no retry will come.
func (c *conn) releaseReply(r *request, reply Reply) {
	if r.idKind == ownID && !r.isMark && len(reply) > keptReplyBytes && !c.client.options.RedisCluster {
		c.ask(r.dropReplyCommand(), ignoreReply)
	}
}

func (r *request) dropReplyCommand() []byte {
	return resp.AppendCommand(nil, []byte("DROPREPLY"), r.key, r.id)
}
