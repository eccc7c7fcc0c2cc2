package driver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lanternfall.example/tallow/internal/base/broken"
	turns "lanternfall.example/tallow/internal/proto/call"
	"lanternfall.example/tallow/internal/proto/clustermap"
	"lanternfall.example/tallow/internal/proto/command"
	"lanternfall.example/tallow/internal/proto/resp"
)

// maxPooledBytes is the largest buffer that is kept for reuse.
const maxPooledBytes = 64 << 10

// An instant is a reading of the monotonic clock, cheaper to take and keep than a time.Time.
type instant = time.Duration

var processStart = time.Now()

func now() instant { return time.Since(processStart) }

// A request is one command, or one MULTI block, from its encoding to its callback.
// Client.mu guards it from when it is submitted until it has ended.
type request struct {
	encoder
	traits
	kind     requestKind
	slot     clustermap.Slot
	commands int // in wire. The reply to the last one is the outcome

	// The request ID is in encoder.id. dating is that of one which the client has made.
	idKind idKind
	dating dating

	origin
	ordering
	deadline
	delivery

	state   requestState
	history history
	attempt attempt
	// queue is nil before the request is queued, and once it has left for good.
	queue      *partitionQueue
	prev, next *request
	// early is set in the state answeredEarly, and stopResolving in the state resolving.
	early         *earlyReply
	stopResolving context.CancelFunc
}

// A requestState says what a request is waiting for.
type requestState uint8

const (
	// queued: its turn to be sent, for the first time or again.
	queued requestState = iota
	// inFlight: the reply to an attempt, which is on its queue's connection.
	inFlight
	// answeredEarly: the end of an earlier read, which its own reply has overtaken (early.go).
	answeredEarly
	// resolving: the news of whether it has run. It is in doubt, and can't be sent again (resolve.go).
	resolving
)

// A history says what a request's attempts, apart from one in flight, may have done. It never goes back.
type history uint8

const (
	neverSent history = iota
	// harmless: it has been sent, but it only reads, or each attempt that has ended was refused.
	harmless
	// doubtful: it is a write, and some attempt may have taken effect or may yet.
	doubtful
)

// A requestKind says what a request is for.
type requestKind uint8

const (
	// ordinary is a command or block that is sent for its own sake.
	ordinary requestKind = iota
	// preflight is the read that goes before a gateway's pop (preflight.go).
	preflight
	// blockStep is a message of a block across slots (steps.go).
	blockStep
	// placeholder keeps a place in a stream for work that no queue sends. It is never sent itself (place.go).
	placeholder
	// These stand for a pipeline's command that was too large to send, and only stop what depends on it (handovers.go).
	oversizedWrite
	oversizedRead
)

// An idKind says what makes a write safe to send again.
type idKind uint8

const (
	// noID: nothing does.
	noID idKind = iota
	// callersID and ownID are request IDs, given by the caller or made by the client. Their scope is encoder.key.
	callersID
	ownID
	// idempotent: another copy of it does no harm, as with a step or with a write that is known to have run.
	idempotent
)

// An access says how a request treats the data. That of a block is the highest of its commands'.
type access uint8

const (
	readsNoKey access = iota
	readsKey
	// logged counts as a write, since it has an effect, but changes no key that its caller named. A read under a request ID is one.
	logged
	changesKeys
)

// traits describe a request's commands.
type traits struct {
	access access
	keys   int
	// guarded marks a block under watches, whose null reply means a conflict.
	guarded bool
	// lengthy says that a node may rightly take seconds over it.
	lengthy bool
	// feedsCopy keeps it from the backups, since many reads wait for it, and would wait for their applying too.
	feedsCopy bool
	// isMark is set by Caller.SendMark.
	isMark bool
	// decides marks the Decide of a block across slots that goes in a stream (steps.go).
	decides bool
	// hasIDCarrier marks a block to which the client has added a first command (idcarrier.go).
	hasIDCarrier bool
	// bulk says that it goes on the connection for large requests, and weight is what it counts for in that choice (bulk.go).
	bulk   bool
	weight int
	// blocking, if set, is a command that waits. The request itself is then never submitted.
	blocking *command.Command
	// ifAbsent is the neutral reply of a pop from one key, should its preflight find none.
	ifAbsent []byte
	// popBytes is the size of the pop behind a preflight.
	popBytes int
}

// A callMode is the way by which a request has come to the client.
type callMode uint8

const (
	// direct is any call of the Go client but a Pipeline.
	direct callMode = iota
	// pipelined and forwarded requests have turns, and their time begins anew when the request before them is answered.
	pipelined
	// forwarded is a command of a gateway's client, who may have no request ID by which to ask for it again.
	forwarded
)

// An origin is who has sent a request.
type origin struct {
	mode   callMode
	stream streamID
	turn   turns.Turn
	// sender names a gateway's client in the slow log.
	sender string
	// neverWaits has blocking commands run as they would in a block. It marks the parts of a blocking command.
	neverWaits bool
	// resent says that it repeats another client's request, which may yet take effect.
	resent bool
	// lateAt is zero except for a gateway's plain write (startby.go).
	lateAt instant
	// pop may be nil.
	pop *ProvisionalPop
	// isForMany is set by Caller.ForMany.
	isForMany bool
	// hasLeft may be nil. See Caller.NoteLeaving.
	hasLeft *atomic.Bool
}

// ordering is what a stream's request must wait for, and what must wait for it.
type ordering struct {
	staging command.Staging
	// stage is that of staging, or of the push before it whose key it tends.
	stage      command.Stage
	dependency dependency
	pinning    pinning
	// place is that of a placeholder, or of a Decide in a stream.
	place *streamPlace
	// strays are the fences of the pops behind it that have been given up in doubt (resolve.go).
	strays []resolution
	// abortCause is set once the client has given up on it or on an earlier request of its stream. It is not sent from then on.
	abortCause error
}

// A deadline is what decides when a request's time is over (expiry.go).
type deadline struct {
	// submitted is when its timeout began.
	submitted instant
	// graceEnds is set once the context of a pop that may have run has ended (openpops.go).
	graceEnds instant
	// slowestTrip is how long its link has been found to take (startby.go).
	slowestTrip time.Duration
	// expired says that a gateway has ended its time early.
	expired bool
	// replyOffered says that it has a reply, which the client has agreed to take: a long one, or that of a provisional pop.
	replyOffered bool
	// urgent says that its node must not hold it back for want of memory (urge.go).
	urgent bool
}

// An attempt is the latest sending of a request.
type attempt struct {
	// firstTag is the number of its first command on the connection.
	firstTag int
	sentAt   instant
	// cancelledAt is when its node was asked to refuse it, or zero.
	cancelledAt instant
	// late says that it began after the timeout.
	late bool
	// queueError is the first error among a block's replies before EXEC.
	queueError error
	// gathering is its reply, while the pieces of that are fetched.
	gathering *LongReply
}

// A delivery is how a request's outcome reaches its caller.
type delivery struct {
	ctx context.Context
	// done is nil if the caller waits on wake.
	done Receiver
	wake chan struct{}
	// pending counts the unfinished requests of a Pipeline.
	pending *sync.WaitGroup
	// inPieces says that the caller takes a LongReply.
	inPieces bool
	// coordinator is set for a write under its caller's ID, until that has been handed to one (reused.go).
	coordinator *Client
	reply       Reply
	err         error
}

var requestPool = sync.Pool{New: func() any { return new(request) }}

func newRequest() *request {
	r := requestPool.Get().(*request)
	r.submitted = now()
	return r
}

// newRawRequest returns a read that goes, just as given, to a slot's primary.
func newRawRequest(slot clustermap.Slot, args ...string) *request {
	r := newRequest()
	r.slot, r.commands, r.wire = slot, 1, resp.AppendCommand(r.wire, args...)
	return r
}

func (r *request) release() {
	if cap(r.wire)+cap(r.scratch) <= maxPooledBytes {
		*r = request{encoder: r.emptied(), delivery: delivery{wake: r.wake}}
		requestPool.Put(r)
	}
}

func (r *request) deliver() {
	if r.mayBeReferred() {
		r.followReferral()
		return
	}
	if r.hasIDCarrier {
		r.dropIDCarrier()
	}
	if r.done == nil {
		r.reply = r.reply.Clone()
		r.wake <- struct{}{}
		return
	}
	r.done.Receive(r.reply, r.err)
	if r.pending != nil {
		r.pending.Done()
	}
	r.release()
}

func (r *request) isWrite() bool { return r.access >= logged }

// isCallersWrite leaves out a pinned read, which only the client has made a write.
func (r *request) isCallersWrite() bool { return r.isWrite() && !r.isPinned() }

func (r *request) isInDoubt() bool { return r.history == doubtful }

// noteUnanswered follows an attempt that a node may have received, and has not refused.
func (r *request) noteUnanswered() {
	if r.isWrite() {
		r.history = doubtful
	}
}

// lastTag is the number by which a node knows the attempt in flight.
func (r *request) lastTag() int { return r.attempt.firstTag + r.commands - 1 }

// mayResend reports whether another attempt can neither repeat a write nor pass an earlier request.
func (r *request) mayResend() bool {
	return r.abortCause == nil && (!r.isInDoubt() || r.idKind != noID || broken.Rule("D1 a write without an ID is sent again in doubt"))
}

// isPlainWrite reports whether it is a write to which its caller has given no request ID.
func (r *request) isPlainWrite() bool { return r.idKind == ownID || r.isWrite() && r.idKind == noID }

// mayBeRepeatedBlindly reports whether a gateway's client might send a write again, if it heard nothing of this request for
// long, and so have it run twice. That holds for its plain writes, and for whatever the gateway has expired because it delays one.
func (r *request) mayBeRepeatedBlindly() bool {
	return (r.mode == forwarded && r.isPlainWrite() || r.expired) && !r.replyOffered
}

// mayHoldOnlyCopy reports whether it may have removed data for good, which this client can still fetch, and its caller can't.
func (r *request) mayHoldOnlyCopy() bool {
	return r.taking.Removes() && !r.pop.isProvisional() && r.isPlainWrite() && (r.state == inFlight || r.isInDoubt() && r.mayResend())
}

// holdsWrites reports whether its stream's writes must wait for its reply. A read that is sent again must not see them.
// And a write that returns much data can be refused for that as late as when it is applied, with the next already in the log.
func (r *request) holdsWrites() bool { return !r.isWrite() || r.taking.MayOutgrow }

func (r *request) returnsData() bool {
	return !r.isCallersWrite() || r.taking.Takes || r.taking.MayOutgrow
}

// isWithheldBy reports whether an error leaves the caller without data that a later write might remove.
// In the run of an edge's client any limit counts, since that client sends it all again if it loses the replies.
func (r *request) isWithheldBy(err error) bool {
	reply, isReply := err.(Error) //nolint:errorlint // Replies are never wrapped.
	return isReply && (r.isMark || (r.returnsData() || r.turn.InRuns) && reply.refusal() == command.Withheld)
}

// failure returns the error for giving up: any doubt outranks the cause.
// A pinned read has changed nothing, but its caller can no longer repeat it once a write may have passed it.
func (r *request) failure(cause error) error {
	if r.isInDoubt() && r.pinning != pinned && !broken.Rule("D2 an error hides an earlier doubt") {
		return &UnknownError{RequestID: string(r.id), Cause: cause}
	}
	return cause
}
