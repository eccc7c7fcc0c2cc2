package conn

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/front/session"
	"lanternfall.example/tallow/internal/front/subscriber"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/call"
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
	worker  *worker
	socket  transport.Socket
	session *session.Session
	handler Handler
	state   connState
	dirty   bool // listed in the worker's dirty

	parser     resp.Parser
	skipper    resp.Skipper // reads past a request that has been refused
	input      []byte       // received but not yet run; nil for most connections
	ahead      readAhead
	heldBack   bool // input was left unparsed because the connection was paused
	stopped    bool // no more requests are run, and input is thrown away
	hasWritten bool
	inputEnded bool
	hungUp     bool
	gaveUp     bool // abandon has been called
	// waiting is made when Waiting is first called.
	waiting     context.Context
	stopWaiting context.CancelFunc
	// Later commands wait for blocker's answer, with awaitsCalls for every call under way, and with awaitsStreams for every streamed read.
	blocker                    *Call
	awaitsCalls, awaitsStreams bool
	// parked has the blocking commands that wait.
	parked       map[*Call]*parkedCall
	gaveUpParked bool
	// heardAt is receivedAt for other goroutines. It is kept only while calls are parked.
	heardAt atomic.Int64
	// removals counts the unanswered calls that have Removes set.
	removals int
	// pushes is nil unless the client has used subscriptions.
	pushes *subscriber.Subscriber
	// pushesHeldBehind is the latest command whose reply must leave before any message does.
	pushesHeldBehind uint64
	unpublished      []*publication
	// announcers has the unanswered calls that publish: each PUBLISH, and each block with one.
	announcers map[*Call]bool

	commands uint64 // so far, which is the Number of the latest
	order    order
	deadline deadline
	// sender is the client for which a gateway sends the present commands.
	sender string
	// blockStart is that of the latest MULTI.
	blockStart blockStart
	// finding is for the script that has paused the connection.
	finding *library.Finding
	// doubtWait is nil unless users that were in doubt have held up the present pipeline.
	doubtWait *doubtWait

	replies   callQueue     // in the order of sending
	headSince time.Duration // when the first of them became first
	backlog   backlog       // rendered, but refused by the socket
	received  uint64
	written   uint64 // the bytes that the socket has taken
	started   startedCalls
	link      *link // nil unless the client is Tallow's own
	// longReplies are those set aside, by tag. It is nil unless the client takes them in pieces.
	longReplies       map[int64]*longReply
	calls             int // not yet released
	callBytes         int // their payloads and replies
	reads, writes     replyEstimate
	unsentWatchErrors int
	repliesInPieces   int // calls that have had Pieces, and are not yet released
	// owesData says that the reply of a read of data may be among those unsent, and owesTaken one of data that a write has taken.
	owesData, owesTaken bool

	account      budget.Account
	allowance    call.Allowance
	receivedAt   time.Duration // when input last came
	sentLastAt   time.Duration
	stallTimer   *time.Timer
	place        place
	spell        spell
	unlucky      bool // its latest arrival is to be refused, if the worker is late
	opened       time.Duration
	lastProgress time.Duration
	lastOutput   time.Duration // the latest progress that was not input
	lingersSince time.Duration
	lastActive   time.Duration
}

func (w *worker) Open(socket transport.Socket, remote, local net.Addr) transport.Client {
	server := w.server
	c := &Conn{
		worker:  w,
		socket:  socket,
		session: server.sessions.Open(remote.String(), local.String()),
		reads:   replyEstimate{size: server.config.MaxPipelineBytes / firstReads},
		account: server.budget.Open(),
		opened:  w.now,
	}
	c.allowance.Budget, c.allowance.Limit = server.budget, int64(server.config.MaxPipelineBytes)
	c.session.Connection = c
	c.handler = server.service.Open(c)
	c.touch()
	return endpoint{c}
}

// Session returns the connection's session.
func (c *Conn) Session() *session.Session { return c.session }

// Now returns the time since the server started, as of its worker's present turn.
func (c *Conn) Now() time.Duration { return c.worker.now }

// Loop returns the event loop that runs the connection, or nil if it has a goroutine of its own.
func (c *Conn) Loop() transport.Loop { return c.worker.loop }

// Post has the connection's worker run a task. Any goroutine may call it.
func (c *Conn) Post(task func()) { c.worker.mailbox.post(task) }

// touch has the connection advance in its worker's next turn.
func (c *Conn) touch() {
	if !c.dirty {
		c.dirty = true
		c.worker.dirty = append(c.worker.dirty, c)
	}
}

// advance does whatever the latest events have made possible.
func (c *Conn) advance() {
	if len(c.parked) > 0 {
		c.reviewParked()
	}
	if len(c.unpublished) > 0 {
		c.sendPublications()
	}
	c.noteCatchingUp()
	holds, inLull := c.awaitLull()
	holds = holds || c.holdsReplies() || c.awaitsGap()
	if c.state < orphaned && !holds {
		c.sendReplies()
		if inLull {
			c.endLull()
		}
	}
	if c.pushes != nil && c.state == serving {
		c.sendPushes()
	}
	c.place.visiting = false
	if c.heldBack && !c.paused() {
		c.resumeInput()
	}
	if c.stopped || c.inputEnded && !c.heldBack {
		c.dropLongReplies() // nobody can ask for them
	}
	if c.calls == 0 && !c.heldBack && c.state != closed {
		c.endIfDone()
	}
	if c.state < orphaned {
		c.socket.Await(c.wantsInput() && !c.inputEnded && c.place.pace == watched, !c.backlog.empty() && !holds)
		c.watchForStall()
		c.watchDeadline()
		c.lastActive = c.worker.now
	}
	if c.owesData && c.state < orphaned && c.calls == 0 && !c.congested() {
		c.owesData, c.owesTaken = false, false
	}
	if c.heldBack && c.link != nil && c.started.first != nil {
		c.link.watch()
	}
	c.settleAccount()
	c.shareAllowance()
	c.urgeFirst()
}

func (c *Conn) sendReplies() {
	// The socket is asked first, since input that follows the flush may be the client's answer to it.
	caughtUp := c.session.Transaction.HasFailedWatch() && !c.midRequest() && c.socket.UnreadBytes() == 0
	err := c.flush()
	if err != nil {
		c.disconnect()
		return
	}
	if caughtUp && c.unsentWatchErrors == 0 && c.backlog.empty() {
		c.session.Transaction.ForgetFailedWatch()
	}
}
