// Package calls carries the commands of a client's connection to whatever runs them, and their replies back to the
// socket, within a budget of memory. It lies between package conn, which turns bytes into commands, and a handler in
// package server or gateway, which knows where each must go. It leaves every decision of order and time to package pipeline.
//
//	conn ── Line.NewCall ──> handler ── Call.Admit, then Submit or Start ──> the core, or another goroutine
//	                                                                                  │ Finish
//	socket <── Line.Flush <── Call.Answer <── Worker.Turn <── the Worker's mailbox <──┘
//
// Three types divide the work:
//
//	Call    one command, from its number to the last byte of its reply (call.go)
//	Line    one connection's calls, its unsent output, and the memory that they take (this file)
//	Worker  runs many Lines on one goroutine at a time, and passes their calls on in batches (worker.go)
//
// So neither a Line nor its Calls need a lock. A Call belongs to another goroutine only between Start and Finish.
//
// Memory is bounded by pausing, and not by closing connections, since a stock client sends a whole pipeline again if it
// loses its own. A Line that is full takes no more commands (pressure.go). A long reply is made in pieces, at the pace at
// which its client reads (output.go). Only the reply of a read can be refused for want of memory: that of a write may
// be the only copy of what it removed.
//
// Tallow's own client shares one Line among many callers, so nothing may pause that for long. Its long replies are set
// aside (long.go), and the calls of a partition that is stuck do not count towards its limits (link.go).
package calls

import (
	"context"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/base/budget"
	"lanternfall.example/tallow/internal/base/buffers"
	"lanternfall.example/tallow/internal/front/pacing"
	"lanternfall.example/tallow/internal/front/pipeline"
	"lanternfall.example/tallow/internal/front/transport"
	"lanternfall.example/tallow/internal/proto/call"
)

// A Client is the connection that a Line belongs to. Its methods run on the Line's worker.
type Client interface {
	pacing.Reader
	// Advance does whatever the latest events have made possible. It is called in the turn after [Line.Touch].
	Advance()
	// HeldBytes is the memory that the connection takes beside its Line.
	HeldBytes() int
	// IsHeldBack reports whether it has input that it could not dispatch, and Backlog describes all such input.
	IsHeldBack() bool
	Backlog() pipeline.Backlog
	// Sender names the client in the slow log.
	Sender() string
	// NoteOutput says that the socket has taken some.
	NoteOutput()
	// Evict ends the connection, for a reason that is worth logging.
	Evict(reason string)
}

// owed says what would be lost with a connection's unsent replies.
type owed uint8

const (
	owesNothing owed = iota
	// owesData: the reply of a read, which can be had again.
	owesData
	// owesTaken: data that a write has removed.
	owesTaken
)

// A Line has one connection's calls and replies. Only its worker may use it.
type Line struct {
	worker *Worker
	socket transport.Socket
	client Client
	id     uint64
	// forwarder and router are nil unless the connection's handler is one.
	forwarder Forwarder
	router    Router

	pipe           pipeline.Pipeline
	modeOnceTagged pipeline.Mode
	tickAt         time.Duration // when the pipeline's timer fires, or zero
	place          pacing.Place
	dirty          bool // it is listed in its worker's dirty
	closed         bool // its socket is
	hasWritten     bool
	isHolding      bool // it is listed in its worker's holding
	sparesAcks     bool
	hold           hold
	// waiting ends when the connection is given up, and untilHangUp when its client leaves.
	waiting, untilHangUp lazyContext

	calls         int   // not yet released
	callBytes     int   // their payloads and replies
	atCopies      int64 // see copies.go
	reads, writes replyEstimate
	account       budget.Account
	allowance     call.Allowance
	owed          owed
	pops          openPops
	// repliesInPieces counts the calls that have had Pieces, and are not yet released.
	repliesInPieces int
	// shedRun is the latest call that was refused for overload, until it is released.
	shedRun *Call
	// parked has the blocking commands that wait.
	parked map[*Call]*Wait
	link   *link // nil unless the client is Tallow's own
	// longReplies are those set aside, by tag. It is nil unless the client takes them in pieces.
	longReplies map[int64]*longReply

	backlog buffers.Queue // rendered, but refused by the socket
	// written counts the bytes that the socket has taken, and refusalsEnd those up to the latest reply that holds back commands.
	written, refusalsEnd uint64
	// These say when input last came, and when a streamed reply last ended.
	receivedAt, streamedAt time.Duration
	// heardAt is receivedAt for other goroutines. It is kept only while calls are parked.
	heardAt atomic.Int64
}

// Open readies a zero Line. ID identifies the connection to the backend.
func (ln *Line) Open(w *Worker, socket transport.Socket, client Client, id uint64) {
	host := w.host
	ln.worker, ln.socket, ln.client, ln.id, ln.account = w, socket, client, id, host.Budget.Open()
	ln.reads.size = host.MaxPipelineBytes / firstReads
	ln.allowance.Budget, ln.allowance.Limit = host.Budget, int64(host.MaxPipelineBytes)
	ln.pipe.Init(owner{ln}, host.PlainWriteTimeout)
	_, canPoll := socket.(transport.Pollable)
	ln.place.Init(&w.pacer, client, canPoll)
}

// SetHandler is given the connection's handler, in case that is a [Forwarder] or a [Router].
func (ln *Line) SetHandler(handler any) {
	ln.forwarder, _ = handler.(Forwarder)
	ln.router, _ = handler.(Router)
}

// Pipeline returns the line's pipeline.
func (ln *Line) Pipeline() *pipeline.Pipeline { return &ln.pipe }

// Now returns the time since the server started, as of the worker's present turn.
func (ln *Line) Now() time.Duration { return ln.worker.now }

// PlainWriteTimeout is that of the host.
func (ln *Line) PlainWriteTimeout() time.Duration { return ln.worker.host.PlainWriteTimeout }

// Loop returns the event loop that runs the connection, or nil if it has a goroutine of its own.
func (ln *Line) Loop() transport.Loop { return ln.worker.loop }

// Post has the worker run a task. Any goroutine may call it.
func (ln *Line) Post(task func()) { ln.worker.mailbox.post(task) }

// Touch has the client advance in the worker's next turn.
func (ln *Line) Touch() {
	if !ln.dirty {
		ln.dirty = true
		ln.worker.dirty = append(ln.worker.dirty, ln)
	}
}

// IsBusy reports whether the line has a call, or is about to advance.
func (ln *Line) IsBusy() bool { return ln.dirty || ln.calls > 0 }

// Calls counts those that have not been released.
func (ln *Line) Calls() int { return ln.calls }

// HasWritten reports whether a write or a blocking command has ever been started.
func (ln *Line) HasWritten() bool { return ln.hasWritten }

// OwesTakenData reports whether an unsent reply may be the only copy of some data.
func (ln *Line) OwesTakenData() bool { return ln.owed == owesTaken }

// ReceivedAt returns when input last came.
func (ln *Line) ReceivedAt() time.Duration { return ln.receivedAt }

// IsWatched reports whether the socket should be read whenever it has input, and not only at its visits.
func (ln *Line) IsWatched() bool { return ln.place.IsWatched() }

// NoteInput must be told of each read that brings input. MidRequest says that this continues earlier input.
func (ln *Line) NoteInput(midRequest bool) {
	w := ln.worker
	if ln.receivedAt = w.now; len(ln.parked) > 0 {
		ln.heardAt.Store(int64(w.now))
	}
	earliest := w.now // a reader without a loop blocks on its socket, and can't tell a pause from silence
	if w.loop != nil {
		earliest = ln.place.UnreadSince(w.lookedAt)
	}
	ln.place.NoteInput()
	ln.pipe.Arrive(w.now, earliest, midRequest)
	ln.Touch()
}

// MaySend begins each advance, and reports whether replies may leave in it.
// Those of a resting connection leave together. A refusal waits for a visit too, or the requests that lie unread would be refused for its sake.
func (ln *Line) MaySend(heldBack bool) bool {
	p, now := &ln.pipe, ln.worker.now
	if len(ln.parked) > 0 {
		ln.ReviewParked()
	}
	if !ln.backlog.IsEmpty() {
		p.NoteProgress(now)
	}
	awaitsVisit := ln.place.AwaitsVisit() && p.Next() != nil && (p.UnderWay() > 0 || !ln.Tagged() && p.HasUnsentRefusal())
	hasLock := ln.pops.unsent > 0 // on a key for which others wait
	return p.BeforeSending(now, heldBack) && (hasLock || !awaitsVisit && !ln.holdsReplies(heldBack))
}

// EndAdvance ends each advance. IsOver says that the connection will have no more calls.
func (ln *Line) EndAdvance(heldBack, isOver bool) {
	ln.place.EndVisit()
	ln.spareAcks()
	ln.watchDeadlines()
	if ln.owed != owesNothing && !ln.closed && ln.calls == 0 && !ln.IsCongested() {
		ln.owed = owesNothing
	}
	if heldBack && ln.link != nil && ln.pipe.UnderWay() > 0 {
		ln.link.watch()
	}
	if isOver && ln.calls == 0 { // it pays for its calls until the last returns
		ln.account.Close()
	} else {
		ln.settleAccount()
	}
	ln.shareAllowance()
	ln.urgeFirst()
}

// HangUp says that the client has closed its side. The pipeline decides what still runs.
func (ln *Line) HangUp() {
	ln.pipe.HangUp(ln.worker.now)
	ln.untilHangUp.cancel()
	ln.place.Watch()
	ln.Touch()
}

// Abandon keeps every call that has not begun to take effect from doing so.
func (ln *Line) Abandon() {
	ln.pipe.DropAll()
	ln.waiting.cancel()
	ln.untilHangUp.cancel()
}

// CloseSocket throws away all replies. Calls under way are released when they return.
func (ln *Line) CloseSocket() {
	ln.socket.Close()
	ln.closed, ln.backlog = true, buffers.Queue{}
	ln.untilHangUp.cancel()
	ln.DropLongReplies()
	for queued := range ln.pipe.Disconnect() {
		if op := callOf(&queued.Request); op.sendable() {
			op.Release()
		}
	}
	ln.Touch()
}

// HasLeft reports whether the client has hung up, or its connection has ended.
func (ln *Line) HasLeft() bool { return ln.pipe.HasLeft() }

// A lazyContext is made when it is first needed. The zero value has not ended.
type lazyContext struct {
	ctx   context.Context
	stop  context.CancelFunc
	ended bool
}

func (l *lazyContext) get() context.Context {
	if l.ctx == nil {
		if l.ctx, l.stop = context.WithCancel(context.Background()); l.ended {
			l.stop()
		}
	}
	return l.ctx
}

func (l *lazyContext) cancel() {
	if l.ended = true; l.stop != nil {
		l.stop()
	}
}

// Waiting returns a context that ends when the command being dispatched must not take effect any more, if it has not
// begun to. The command must still return. A [Forwarder] is told instead of one that has been admitted to a partition.
func (ln *Line) Waiting() context.Context { return ln.waiting.get() }

// UntilHangUp returns a context for a command that waits without end. It ends when the client leaves.
func (ln *Line) UntilHangUp() context.Context { return ln.untilHangUp.get() }
