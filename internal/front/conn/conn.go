package conn

import (
	"net"
	"time"

	"lanternfall.example/tallow/internal/front/calls"
	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/front/stats"
	"lanternfall.example/tallow/internal/front/subscriber"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

type connState uint8

const (
	// serving: replies are sent.
	serving connState = iota
	// lingering: all is sent. Closing with unread input would reset the connection
	// and could destroy the last replies, so the client gets to close first.
	lingering
	// orphaned: the socket is closed, and the requests that had been read are still run.
	orphaned
	// closed: only calls that have yet to return are left.
	closed
)

// A Conn is one client's connection. Only its worker may use it.
type Conn struct {
	// Line has its calls and replies.
	calls.Line
	pipe    *pipeline.Pipeline
	worker  *worker
	socket  transport.Socket
	session *session.Session
	handler Handler
	state   connState

	parser  resp.Parser
	skipper resp.Skipper // reads past a request that has been refused
	input   []byte       // received but not yet run; nil for most connections
	ahead   readAhead
	// received and consumed count the bytes of input that have been read and dispatched, and lastRead those of the latest read.
	received, consumed uint64
	lastRead           int
	heldBack           bool // input was left unparsed because the connection was paused
	stopped            bool // no more requests are run, and input is thrown away
	inputEnded         bool
	// hasBegun says that the client has sent more than a greeting.
	hasBegun bool
	// isGuest says that the connection is beyond the limit, and has not yet shown a ticket.
	isGuest bool

	// What the next command waits for, if anything: an overload since pushedBackAt, its script, or users that are in doubt.
	pushedBackAt    time.Duration
	finding         *library.Finding
	functionsRead   *functionsRead
	queuedFunctions []queuedFunction
	doubtWait       *doubtWait

	// blockStart is that of the latest MULTI. LatestWatch is the number of the latest WATCH, and resent that of the latest command or MULTI that NoteResend has announced.
	blockStart          blockStart
	latestWatch, resent uint64
	unsentWatchErrors   int
	// sender is the client for which a gateway sends the present commands.
	sender string
	// pushes is nil unless the client has used subscriptions. No message leaves before the reply of the command pushesHeldBehind.
	pushes           *subscriber.Subscriber
	pushesHeldBehind uint64

	stallTimer   *time.Timer
	opened       time.Duration
	sentLastAt   time.Duration
	lastProgress time.Duration
	lastOutput   time.Duration // the latest progress that was not input
	lingersSince time.Duration
	lastActive   time.Duration
}

// A worker runs a set of connections, which take turns to use its scratch space.
type worker struct {
	*calls.Worker
	server *Server
	stats  *stats.Shard
	// scratchBytes is the size of the transport's buffer, if that has no event loops.
	scratchBytes int
	args         [128][]byte
	parsed       command.Command // here, since a pointer to a local would escape through Handler
}

func (s *Server) newWorker(thread transport.Thread) transport.Worker {
	sharedBy, shard := 1, s.stats.Shard(thread.Index)
	if thread.Loop != nil && s.config.Host != nil { // which may run all the loops on one thread
		sharedBy = s.config.Loops / 2
	}
	return &worker{Worker: calls.NewWorker(&s.host, thread, shard, sharedBy), server: s, stats: shard, scratchBytes: thread.ScratchBytes}
}

func (w *worker) Open(socket transport.Socket, remote, local net.Addr) transport.Client {
	c := &Conn{worker: w, socket: socket, session: w.server.sessions.Open(remote.String(), local.String())}
	c.Open(w.Worker, socket, endpoint{c}, c.session.ID())
	c.pipe, c.opened, c.session.Connection = c.Pipeline(), c.Now(), c
	c.handler = w.server.service.Open(c)
	c.SetHandler(c.handler)
	c.checkPlace()
	c.Touch()
	return endpoint{c}
}

// Session returns the connection's session.
func (c *Conn) Session() *session.Session { return c.session }

// TagReplies is [calls.Line.TagReplies]. The connection then serves many callers.
func (c *Conn) TagReplies() {
	c.session.Share()
	c.Line.TagReplies()
}

// advance does whatever the latest events have made possible.
func (c *Conn) advance() {
	sends := c.MaySend(c.heldBack) && !c.awaitsGap()
	if c.state < orphaned && sends {
		c.sendReplies()
	} else if c.state < orphaned && c.pipe.IsDraining() && c.SendBacklog() != nil {
		c.disconnect()
	}
	c.pipe.AfterSending()
	c.followDrain()
	if c.pushes != nil && c.state == serving {
		c.sendPushes()
	}
	if c.heldBack && !c.paused() {
		c.resumeInput()
	}
	if c.stopped || c.inputEnded && !c.heldBack {
		c.DropLongReplies() // nobody can ask for them
	}
	if c.Calls() == 0 && !c.heldBack && c.state != closed {
		c.endIfDone()
	}
	if c.state < orphaned {
		c.socket.Await(c.wantsInput() && !c.inputEnded && c.IsWatched(), c.HasBacklog() && (sends || c.pipe.IsDraining()))
		c.watchForStall()
		c.lastActive = c.Now()
	}
	c.EndAdvance(c.heldBack, c.state == closed)
}

func (c *Conn) sendReplies() {
	// The socket is asked first, since input that follows the flush may be the client's answer to it.
	caughtUp := c.session.Transaction.HasFailedWatch() && !c.midRequest() && c.socket.UnreadBytes() == 0
	if c.Flush() != nil {
		c.disconnect()
		return
	}
	if caughtUp && c.unsentWatchErrors == 0 && !c.HasBacklog() {
		c.session.Transaction.ForgetFailedWatch()
	}
}
