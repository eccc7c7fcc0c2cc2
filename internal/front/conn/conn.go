package conn

import (
	"net"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/front/library"
	"lanternfall.example/tallow/internal/front/pipeline"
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

// owed says what would be lost with a connection's unsent replies.
type owed uint8

const (
	owesNothing owed = iota
	// owesData: the reply of a read, which can be had again.
	owesData
	// owesTaken: data that a write has removed.
	owesTaken
)

// A Conn is one client's connection. Only its worker may use it.
type Conn struct {
	worker  *worker
	socket  transport.Socket
	session *session.Session
	handler Handler
	state   connState
	pipe    pipeline.Pipeline
	dirty   bool // listed in the worker's dirty

	parser     resp.Parser
	skipper    resp.Skipper // reads past a request that has been refused
	input      []byte       // received but not yet run; nil for most connections
	ahead      readAhead
	heldBack   bool // input was left unparsed because the connection was paused
	stopped    bool // no more requests are run, and input is thrown away
	hasWritten bool
	inputEnded bool
	// waiting ends when the connection is given up, and untilHangUp when its client leaves.
	waiting, untilHangUp lazyContext
	// parked has the blocking commands that wait.
	parked map[*Call]*parkedCall
	// heardAt is receivedAt for other goroutines. It is kept only while calls are parked.
	heardAt atomic.Int64
	pops    openPops
	// pushes is nil unless the client has used subscriptions.
	pushes *subscriber.Subscriber
	// pushesHeldBehind is the latest command whose reply must leave before any message does.
	pushesHeldBehind uint64

	modeOnceTagged pipeline.Mode
	// resent is the latest command, or MULTI, that NoteResend has announced.
	resent uint64
	// tickAt is when the pipeline's timer fires, and pushedBackAt when the next command began to wait for an overload. Each may be zero.
	tickAt, pushedBackAt time.Duration
	// sender is the client for which a gateway sends the present commands.
	sender string
	// blockStart is that of the latest MULTI.
	blockStart blockStart
	// finding is for the script that has paused the connection.
	finding *library.Finding
	// doubtWait is nil unless users that were in doubt have held up the present pipeline.
	doubtWait *doubtWait

	backlog            backlog // rendered, but refused by the socket
	received, consumed uint64  // the bytes of input that have been read, and dispatched
	lastRead           int     // the bytes that the latest read brought
	// refusalsEnd is where the latest reply that holds back commands ends in the output.
	refusalsEnd uint64
	written     uint64 // the bytes that the socket has taken
	link        *link  // nil unless the client is Tallow's own
	// longReplies are those set aside, by tag. It is nil unless the client takes them in pieces.
	longReplies       map[int64]*longReply
	calls             int // not yet released
	callBytes         int // their payloads and replies
	reads, writes     replyEstimate
	unsentWatchErrors int
	repliesInPieces   int // calls that have had Pieces, and are not yet released
	owed              owed

	account      budget.Account
	allowance    call.Allowance
	receivedAt   time.Duration // when input last came
	sentLastAt   time.Duration
	stallTimer   *time.Timer
	place        place
	streak       streak
	streamedAt   time.Duration // when a streamed reply last ended
	unlucky      bool          // its latest arrival is to be refused, if the worker is late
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
	c.pipe.Init(owner{c}, server.config.PlainWriteTimeout)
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
	if !c.backlog.empty() {
		c.pipe.NoteProgress(c.worker.now)
	}
	holds := !c.pipe.BeforeSending(c.worker.now, c.heldBack) || c.holdsReplies() || c.awaitsGap()
	if c.state < orphaned && !holds {
		c.sendReplies()
	}
	c.pipe.AfterSending()
	c.followDrain()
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
		c.lastActive = c.worker.now
	}
	c.watchDeadlines()
	if c.owed != owesNothing && c.state < orphaned && c.calls == 0 && !c.congested() {
		c.owed = owesNothing
	}
	if c.heldBack && c.link != nil && c.pipe.UnderWay() > 0 {
		c.link.watch()
	}
	c.settleAccount()
	c.shareAllowance()
	c.urgeFirst()
}

func (c *Conn) sendReplies() {
	// The socket is asked first, since input that follows the flush may be the client's answer to it.
	caughtUp := c.session.Transaction.HasFailedWatch() && !c.midRequest() && c.socket.UnreadBytes() == 0
	if c.flush() != nil {
		c.disconnect()
		return
	}
	if caughtUp && c.unsentWatchErrors == 0 && c.backlog.empty() {
		c.session.Transaction.ForgetFailedWatch()
	}
}
