package driver

import (
	"context"
	"sync"
	"time"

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
type request struct {
	encoder
	slot      clustermap.Slot
	stream    streamID
	sender    string
	commands  int  // in wire; the reply to the last one is the outcome
	keyed     bool // slot is that of a key
	readsKey  bool // its last command does
	write     bool
	changes   bool // it is a write, and not only for its request ID
	guarded   bool // a block under watches: a null reply means a conflict
	lengthy   bool // it may stream a large result, which takes seconds
	inPieces  bool // its caller takes a LongReply
	submitted instant
	// ownID says that the client made the request ID, and dated it by dating.
	ownID  bool
	dating dating
	// scoped says that it has a request ID, whose scope is key.
	scoped    bool
	hasOpener bool

	turn       turns.Turn
	takesTurns bool
	// inPipeline says that its time begins anew once the request before it has its answer, as that of one which takes turns does.
	inPipeline bool
	take       *Take // may be nil
	staging    command.Staging
	// stage is that of staging, or of the request before it whose key it tends.
	stage command.Stage
	// awaitsWrite says that it hands over work, and is sent only once those before it have their answers.
	awaitsWrite bool
	oversized   *oversized // if this is set, it is never sent
	// followsFailedWrite says that it hands over work, and that an earlier write which it awaits was refused for good.
	followsFailedWrite bool
	brief              bool // it is a stream's read, whose reply is a few bytes
	isCheck            bool // the client has put it before a pop
	isStep             bool // of a block across slots
	// holdsPlaceOf is set for a placeholder.
	holdsPlaceOf *streamPlace

	// checkedBytes is the size of that pop.
	checkedBytes int
	bulk         bool // it goes on the bulk connection
	weight       int  // what it counts for in Client.unfinished

	// blocking, if set, is a command that waits. The request itself is then never submitted.
	blocking *command.Command
	// ifAbsent is the neutral reply of a pop from one key, should its check find none.
	ifAbsent []byte

	ctx  context.Context
	done Receiver // nil if its caller waits on wake
	wake chan struct{}
	// A request of a Pipeline then counts as done in pending.
	pending *sync.WaitGroup

	// The rest is guarded by Client.mu until the request finishes.
	prev, next  *request
	queue       *partitionQueue
	inFlight    bool // sent on queue.conn, from firstTag on, and not answered yet
	firstTag    int
	sentAt      instant
	sentBefore  bool
	sentLate    bool       // this attempt began after the timeout
	urgent      bool       // see Urge
	expired     bool       // see ExpireTurns
	metOutage   bool       // an attempt has found no primary that serves
	hasRun      bool       // a node has offered its long reply
	cancelledAt instant    // when its node was asked to refuse this attempt
	doubtful    bool       // it is a write, and an earlier attempt may take effect
	queueError  error      // the first error among a block's replies before EXEC
	doom        error      // set once an earlier request of its stream has been given up
	gathering   *LongReply // its reply, while the pieces are fetched
	early       *earlyReply
	reply       Reply
	err         error

	// stopSettling is set while a settlement finds out what became of it. It is not sent meanwhile.
	stopSettling context.CancelFunc

	pinned bool
	passed bool // it is pinned, and a write has been sent behind it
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
		*r = request{encoder: r.emptied(), wake: r.wake}
		requestPool.Put(r)
	}
}

func (r *request) deliver() {
	if r.hasOpener {
		r.dropOpener()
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

// mayResend reports whether another attempt can neither repeat a write nor pass an earlier request.
func (r *request) mayResend() bool { return r.doom == nil && (!r.doubtful || len(r.id) > 0) }

// mayBeRepeatedBlindly reports whether it is a gateway's write whose client has no request ID, or holds up such a write's reply,
// and has no part of its own reply yet. If that client hears nothing for long, it may send the write again, and both would run.
func (r *request) mayBeRepeatedBlindly() bool {
	return (r.takesTurns && r.isPlainWrite() || r.expired) && !r.hasRun
}

// isInsisted reports whether it is tried on through an overload, beyond its timeout.
func (r *request) isInsisted(now instant) bool {
	return r.turn.IsInsisted() && !r.metOutage && now-r.submitted < longestInsistence
}

// isPlainWrite reports whether it is a write to which its caller has given no request ID.
func (r *request) isPlainWrite() bool { return r.ownID || r.write && len(r.id) == 0 }

// mayHoldOnlyCopy reports whether it may have taken data that this client can still fetch, and its caller can't.
func (r *request) mayHoldOnlyCopy() bool {
	return r.taking.Takes && r.isPlainWrite() && (r.inFlight || r.doubtful && r.mayResend())
}

// holdsWrites reports whether its stream's writes must wait for its reply. A write can be refused for its size
// as late as when it is applied, and the next would then be in the log.
func (r *request) holdsWrites() bool { return !r.write || r.taking.MayOutgrow }

func (r *request) returnsData() bool {
	return !r.changesData() || r.taking.Takes || r.taking.MayOutgrow
}

// isWithheldBy reports whether an error leaves the caller without data that a later write might remove.
func (r *request) isWithheldBy(err error) bool {
	reply, isReply := err.(Error) //nolint:errorlint // Replies are never wrapped.
	return isReply && r.returnsData() && reply.refusal() == command.Withheld
}

// failure returns the error for giving up: any doubt outranks the cause.
func (r *request) failure(cause error) error {
	if r.doubtful && (!r.pinned || r.passed) {
		return &UnknownError{RequestID: string(r.id), Cause: cause}
	}
	return cause
}

// requestList is a queue linked through its requests.
type requestList struct{ head, tail *request }

func (l *requestList) push(r *request) {
	r.prev, r.next = l.tail, nil
	if l.tail == nil {
		l.head = r
	} else {
		l.tail.next = r
	}
	l.tail = r
}

func (l *requestList) insertBefore(r, next *request) {
	r.prev, r.next = next.prev, next
	if next.prev == nil {
		l.head = r
	} else {
		next.prev.next = r
	}
	next.prev = r
}

func (l *requestList) remove(r *request) {
	if r.prev == nil {
		l.head = r.next
	} else {
		r.prev.next = r.next
	}
	if r.next == nil {
		l.tail = r.prev
	} else {
		r.next.prev = r.prev
	}
}

// all visits the requests in order. The one being visited may be removed.
func (l *requestList) all(yield func(*request) bool) {
	for r := l.head; r != nil; {
		next := r.next
		if !yield(r) {
			return
		}
		r = next
	}
}
